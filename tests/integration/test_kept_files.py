"""Files that a worker or a held job keeps are neither reported as disposable nor discarded by a resume."""

from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

# The disks cannot hold two copies of acquire/x beside expand/x, so the job spills the former to its store.
SPILLING_JOB = """
hold_on_failure = "1h"
store = "file://DIRECTORY/store"
[tasks.acquire]
rerun = "never"
disk = "21MiB"
outputs = "x"
command = "echo >> DIRECTORY/starts; head -c 20M /dev/urandom > out/x"
[tasks.reduce]
disk = "2MiB"
inputs = "acquire/x"
outputs = "x"
command = "head -c 1M in/acquire/x > out/x"
[tasks.expand]
disk = "26MiB"
inputs = "reduce/x"
outputs = "x"
command = "head -c 25M /dev/zero > out/x"
[tasks.report]
disk = "1MiB"
retries = 0
inputs = ["expand/x", "reduce/x"]
outputs = "x"
results = "x"
command = "READY; test -e DIRECTORY/fixed; wc -c < in/reduce/x > out/x"
"""


def test_resume_takes_over_the_tasks_of_a_job_that_has_spilled(start_cluster, results, tmp_path):
    (tmp_path / "store").mkdir()
    cluster = start_cluster(
        worker_count=2, scheduler_arguments=["--lease=1s"], worker_arguments=("--disk-limit", "40MiB")
    )
    gate = tmp_path / "gate"
    text = SPILLING_JOB.replace("DIRECTORY", str(tmp_path)).replace("READY", make_wait_command(gate))
    command = ("run", cluster.write_job(text), "--results", results, "--resume")
    runner = cluster.spawn("run", *command)
    wait_until(lambda: cluster.get_json("jobs"))
    cluster.wait_for_task(1, "report", "running")
    assert cluster.get_status(1)["bytes_spilled"] >= 20 << 20
    gate.touch()
    assert runner.wait(TIMEOUT_SECONDS) == 1

    (tmp_path / "fixed").touch()
    cluster.run(*command)
    assert read_tree(results) == {"report/x": f"{1 << 20}\n"}
    assert cluster.get_status(2)["adopted_task_count"] == 3
    assert (tmp_path / "starts").read_text() == "\n"


def test_drain_fails_for_a_worker_that_was_stopped_with_second_copies(start_cluster):
    cluster = start_cluster(worker_count=2, cpus=1)
    job_id = cluster.submit(
        [
            {"name": "acquire", "rerun": "never", "command": "head -c 12345 /dev/zero > out/x", "outputs": ["x"]},
            {"name": "read", "command": "true", "inputs": ["acquire/x"], "cpus": 4},
        ]
    )
    cluster.wait_for_task(job_id, "acquire", "finished")
    worker = cluster.workers.pop("worker-0")
    worker.process.terminate()
    assert worker.process.wait(TIMEOUT_SECONDS) == 0
    assert worker.list_replicas(12345)
    assert "cannot be drained" in cluster.run("worker", "drain", "worker-0", "--wait", exit_code=1).stderr
    assert {row["name"]: row["state"] for row in cluster.get_json("workers")}["worker-0"] == "lost"
    cluster.run("cancel", job_id)
