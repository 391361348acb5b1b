"""Tasks that stay within their `disk` hints on a nearly full disk."""

import time

from fault_cluster import MEGABYTE
from harness import make_wait_command, wait_until


def test_put_stays_within_the_hint_of_the_workload(cluster, workload):
    """The history checker takes a stopped attempt with such a hint for a bug, also if `handoff put` has a sanitizer."""
    cluster.add_worker("worker", disk_limit=500_000)
    for index in range(8):
        workload.add_task(f"task-{index}", outputs={f"x{number}": 100 for number in range(4)}, uses_put=True)
    workload.add_disk_hints()
    job_id = cluster.submit_workload(workload)
    assert cluster.finish_workload(workload)["attempt_count"] == 8, cluster.get_tasks(job_id)


def make_task(name, command, disk, *inputs):
    """The wrapper rules out an overlay, so the task gets hard links."""
    return {"name": name, "command": command, "disk": disk, "inputs": inputs, "outputs": ["x"], "wrapper": ["env"]}


def test_copy_of_an_input_that_cannot_be_linked_takes_no_space_from_a_hint(cluster, gate, tmp_path):
    worker = cluster.start_worker("--disk-limit", "20MB")
    touched, starts = tmp_path / "touched", tmp_path / "starts"
    tasks = [
        make_task("produce", f"head -c {7 * MEGABYTE} /dev/zero > out/x", "7100kB"),
        # A second link would undo this modification time, so the worker copies the input while the task runs.
        make_task(
            "touch", f"touch -c in/produce/x; touch {touched} out/x; {make_wait_command(gate)}", "1kB", "produce/x"
        ),
        make_task("wait", f"{make_wait_command(touched)}; touch out/x", "1kB"),
        make_task("write", f"echo >> {starts}; head -c {8 * MEGABYTE} /dev/zero > out/x; sleep 1", "8100kB"),
    ]
    tasks[-1]["inputs"] = ["produce/x", "wait/x"]
    job_id = cluster.submit(tasks)
    wait_until(lambda: starts.exists() or any(worker.directory.glob("jobs/1/*/work/in/wait/x")), "`write` is staged")
    time.sleep(0.5)
    gate.touch()
    cluster.run("wait", job_id)
    assert starts.read_text() == "\n"


def test_generous_hint_that_leaves_no_space_for_the_path_lists_still_runs(cluster):
    cluster.start_worker("--disk-limit", "20MB")
    [row] = cluster.get_json("workers")
    tasks = [make_task(f"task-{index}", "sleep 0.1; touch out/x", row["disk_limit_bytes"] // 2) for index in range(6)]
    tasks.append(make_task("whole", "touch out/x", row["disk_limit_bytes"]))
    cluster.run("wait", cluster.submit(tasks))
