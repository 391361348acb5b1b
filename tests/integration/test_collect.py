"""The collector, and clients across scheduler restarts."""

import fcntl
import re
import shutil
import signal
import subprocess

import pytest
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until


def make_task(name, prefix="true"):
    return {"name": name, "command": f"{prefix}; echo {name} > out/x", "outputs": ["x"], "results": ["x"]}


@pytest.fixture
def gate(tmp_path):
    return tmp_path / "gate"


@pytest.fixture
def gated_job(gate):
    """The result of `early` appears at once, and that of `late` once `gate` exists."""
    return [make_task("early"), make_task("late", make_wait_command(gate))]


GATED_RESULTS = {"early/x": "early\n", "late/x": "late\n"}


def wait_for_state(cluster, job_id, state):
    wait_until(lambda: cluster.get_status(job_id)["state"] == state, f"job {job_id} has state={state}")


def wait_for_first_delivery(cluster):
    wait_until(lambda: any(job["delivered_result_count"] for job in cluster.get_json("jobs")), "a result is delivered")


def trace_collector_syncs(cluster, results, command, calls="fsync,syncfs"):
    """Collects the result `x` of `command`, and returns the collector's sync calls with their paths."""
    job_id = cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"]}])
    tracer = ["strace", "--follow-forks", "--quiet=all", "--decode-fds=path", f"--trace={calls}"]
    return subprocess.run(
        [*tracer, BINARY, "collect", str(job_id), "--results", results],
        env={**cluster.environment, "LSAN_OPTIONS": "detect_leaks=0"},  # LeakSanitizer fails under ptrace.
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=True,
    ).stderr


def test_removal_of_the_staging_directory_is_synced(cluster, results):
    trace = trace_collector_syncs(cluster, results, "touch out/x", "fsync,unlinkat,?rmdir")
    later_calls = trace[trace.rindex("partial-") :].splitlines()[1:]
    assert re.search(r"fsync\(\d+<[^>]*/\.handoff>", later_calls[0]), trace


def test_directory_result_is_synced_without_the_rest_of_the_file_system(cluster, results):
    trace = trace_collector_syncs(cluster, results, "mkdir -p out/x/nested; touch out/x/nested/{0..99}")
    assert "syncfs(" not in trace
    staged_paths = set(re.findall(r"fsync\(\d+<[^>]*/partial-[^/>]+/\d+([^>]*)>", trace))
    assert staged_paths == {"", "/nested", *(f"/nested/{index}" for index in range(100))}


def test_symbolic_link_in_a_result_is_synced_with_its_file_system(cluster, results):
    assert "syncfs(" in trace_collector_syncs(cluster, results, "mkdir out/x; touch out/x/file; ln -s file out/x/link")
    assert (results / "t/x/link").is_symlink()


def test_job_waits_for_collector(cluster, results):
    job_id = cluster.submit([make_task("t")])
    wait_for_state(cluster, job_id, "collecting")
    cluster.spawn("wait", "wait", job_id)
    wait_until(lambda: "collect" in cluster.read_log("wait").replace("collecting", ""), "wait prints the note")
    assert cluster.get_json("collect", job_id, "--results", results)["state"] == "finished"
    assert read_tree(results) == {"t/x": "t\n"}


def test_cancel_reports_uncollected_results(cluster):
    job_id = cluster.submit([make_task("a"), make_task("b")])
    wait_for_state(cluster, job_id, "collecting")
    assert "2 uncollected results" in cluster.run("cancel", job_id).stdout


def test_submit_leaves_collector_and_second_one_waits(cluster, results, gated_job, gate):
    job_id = cluster.submit(gated_job, "--results", results)
    wait_for_first_delivery(cluster)
    second = cluster.spawn("second", "collect", job_id, "--results", results)
    wait_until(lambda: "another collector" in cluster.read_log("second"))
    gate.touch()
    assert second.wait(TIMEOUT_SECONDS) == 0
    assert read_tree(results) == GATED_RESULTS


def test_second_collector_removes_staging_directory_that_outlives_the_job(cluster, results, gated_job, gate):
    job_id = cluster.submit(gated_job)
    first = cluster.spawn("first", "collect", job_id, "--results", results)
    wait_for_first_delivery(cluster)
    (staging_directory,) = results.glob(".handoff/partial-*")
    gate.touch()
    assert first.wait(TIMEOUT_SECONDS) == 0
    staging_directory.mkdir()
    with (staging_directory / "lock").open("w") as lock:  # As a collector that has not yet exited holds it.
        fcntl.flock(lock, fcntl.LOCK_EX)
        second = cluster.spawn("second", "collect", job_id, "--results", results)
        wait_until(lambda: "another collector" in cluster.read_log("second"))
        cluster.get_status(job_id)
    assert second.wait(TIMEOUT_SECONDS) == 0
    assert not staging_directory.exists()


def test_killed_collector_is_resumed_without_partial_files(cluster, results, gated_job, gate):
    job_id = cluster.submit(gated_job)
    collector = cluster.spawn("collect", "collect", job_id, "--results", results)
    wait_for_first_delivery(cluster)
    collector.kill()
    collector.wait()
    (staging_directory,) = results.glob(".handoff/partial-*")
    (staging_directory / "1").write_text("half of a download")
    gate.touch()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == GATED_RESULTS
    assert sorted(path.name for path in (results / ".handoff").iterdir()) == ["lock", "manifest"]


def test_interrupt_detaches(cluster, results, gated_job, gate):
    run = cluster.spawn("run", "run", cluster.write_job(gated_job), "--results", results)
    wait_for_first_delivery(cluster)
    run.send_signal(signal.SIGINT)
    assert run.wait(TIMEOUT_SECONDS) == 130
    assert f"handoff collect 1 --results {results}" in cluster.read_log("run")
    gate.touch()
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == GATED_RESULTS


def test_run_continues_across_scheduler_restart(cluster, results, gated_job, gate):
    run = cluster.spawn("run", "run", cluster.write_job(gated_job), "--results", results)
    wait_for_first_delivery(cluster)
    cluster.kill_scheduler()
    wait_until(lambda: "cannot reach the scheduler" in cluster.read_log("run"))
    assert f"cannot reach the scheduler at {cluster.address}" in cluster.run("status", 1, exit_code=1).stderr
    gate.touch()
    cluster.start_scheduler()
    assert run.wait(TIMEOUT_SECONDS) == 0
    assert read_tree(results) == GATED_RESULTS
    assert cluster.get_status(1)["attempt_count"] == 2


def test_changed_cluster_id_is_an_error(start_cluster):
    cluster = start_cluster(worker_count=0)
    wait = cluster.spawn("wait", "wait", cluster.submit([make_task("t")]))
    wait_until(lambda: "job 1" in cluster.read_log("wait"))
    cluster.kill_scheduler()
    shutil.rmtree(cluster.state_directory)
    cluster.start_scheduler()
    assert wait.wait(TIMEOUT_SECONDS) == 1
    assert "cluster_id" in cluster.read_log("wait")


def test_existing_file_is_not_overwritten(cluster, results):
    (results / "t").mkdir(parents=True)
    (results / "t/x").write_text("mine")
    job = cluster.write_job([make_task("t")])
    assert "--resume" in cluster.run("run", job, "--results", results, exit_code=2).stderr
    assert cluster.get_json("jobs") == []
    cluster.run("submit", job)
    assert "--overwrite" in cluster.run("collect", 1, "--results", results, exit_code=1).stderr
    assert read_tree(results) == {"t/x": "mine"}
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results) == {"t/x": "t\n"}


def test_write_failure_confirms_nothing(cluster, results):
    results.mkdir()
    (results / "t").write_text("a file where the task's directory belongs")
    job_id = cluster.submit([make_task("t")])
    stderr = cluster.run("collect", job_id, "--results", results, exit_code=1).stderr
    assert str(results / "t") in stderr and f"`handoff collect {job_id} --results {results}` attaches again" in stderr
    assert cluster.get_status(job_id)["delivered_result_count"] == 0
    (results / "t").unlink()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"t/x": "t\n"}


def test_unreachable_holder_is_reported(start_cluster, results, closed_address):
    cluster = start_cluster(worker_count=1, worker_arguments=["--advertise", closed_address])
    cluster.spawn("run", "run", cluster.write_job([make_task("t")]), "--results", results)
    wait_until(lambda: f"cannot download t/x from any of its holders ({closed_address})" in cluster.read_log("run"))
    assert cluster.get_status(1)["state"] == "collecting"


def test_file_that_changes_before_its_upload_fails_job(start_cluster):
    cluster = start_cluster(worker_count=0)
    (cluster.directory / "input").write_text("before")
    job = cluster.write_job('files.input = "input"\ntasks.t = { inputs = ["files/input"], command = "true" }')
    submit = cluster.spawn("submit", "submit", job)
    wait_until(lambda: cluster.get_json("jobs"))
    (cluster.directory / "input").write_text("after!")
    cluster.start_worker()
    assert submit.wait(TIMEOUT_SECONDS) == 1
    assert "changed after the submit" in cluster.read_log("submit")
    assert cluster.get_status(1)["state"] == "failed"


@pytest.mark.parametrize("command", ["run", "submit"])
def test_results_that_fill_the_disk_do_not_block_the_upload(start_cluster, results, command):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "8MiB"])
    (cluster.directory / "reads").write_bytes(bytes(5 << 20))
    first_job = [{"name": "t", "command": "head -c 4M /dev/zero > out/x", "outputs": ["x"], "results": ["x"]}]
    first_id = cluster.submit(first_job)
    wait_for_state(cluster, first_id, "collecting")
    # The upload has no space until the first job is cancelled, and the test does that once `early` is delivered.
    job = [
        {"files": {"reads": "reads"}},
        {**make_task("early"), "disk": 1000},
        {**make_task("late"), "inputs": ["files/reads"]},
    ]
    client = cluster.spawn("client", command, cluster.write_job(job), "--results", results)
    wait_until((results / "early/x").exists, "a result is collected during the upload")
    cluster.run("cancel", first_id)
    assert client.wait(TIMEOUT_SECONDS) == 0
    cluster.run("wait", first_id + 1)
    assert read_tree(results) == GATED_RESULTS
