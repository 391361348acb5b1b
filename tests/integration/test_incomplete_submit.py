"""A submit that cannot be completed stops its job, which keeps its finished results and what it has taken over."""

import os
import resource
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

HELD_JOB = """
name = "job"
hold_on_failure = "1h"
files.tools = "tools"
[tasks.measure]
outputs = ["value"]
rerun = "never"
command = "echo $HANDOFF_JOB_ID > out/value"
[tasks.report]
inputs = ["measure/value", "files/tools"]
outputs = ["x"]
results = ["x"]
retries = 0
command = "bash in/files/tools/report.sh > out/x"
"""
READER = {"name": "late", "command": "true", "inputs": ["files/reads"]}


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))


def wait_for_state(cluster, job_id, state):
    wait_until(lambda: cluster.get_status(job_id)["state"] == state, f"job {job_id} has state={state}")


@pytest.mark.parametrize("has_hold_key", [True, False])
@pytest.mark.parametrize("command", ["run", "submit"])
def test_upload_error_after_a_takeover_keeps_the_held_outputs(cluster, results, command, has_hold_key):
    tools = cluster.directory / "tools"
    tools.mkdir()
    (tools / "database").write_bytes(b"x" * (2 << 20))
    (tools / "report.sh").write_text("false")
    arguments = (cluster.write_job(HELD_JOB), "--results", results, "--resume")
    cluster.run("run", *arguments, exit_code=1)
    (tools / "report.sh").write_text("cat in/measure/value")
    if not has_hold_key:
        arguments[0].write_text(HELD_JOB.replace('hold_on_failure = "1h"', ""))
    stderr = cluster.run(command, *arguments, exit_code=1, preexec_fn=limit_file_size, restore_signals=False).stderr
    assert "took over 1 finished tasks" in stderr and "File too large" in stderr
    wait_for_state(cluster, 2, "held")
    if not has_hold_key:  # The hold then depends on the journal, not on the graph.
        cluster.kill_scheduler()
        cluster.start_scheduler()
        wait_until(lambda: cluster.get_status(2)["bytes_stored"] > 0)
    cluster.run("run", *arguments)
    assert read_tree(results) == {"report/x": "1\n"}


@pytest.fixture
def blocked_cluster(start_cluster):
    """A cluster whose job 1 leaves no space for the file `reads`."""
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "8MiB"])
    (cluster.directory / "reads").write_bytes(bytes(5 << 20))
    cluster.submit([{"name": "t", "command": "head -c 4M /dev/zero > out/x", "outputs": ["x"], "results": ["x"]}])
    wait_for_state(cluster, 1, "collecting")
    return cluster


def write_blocked_job(cluster, prefix="true"):
    early = {"name": "early", "command": f"{prefix}; echo a > out/x", "outputs": ["x"], "results": ["x"], "disk": 1000}
    return cluster.write_job([{"files": {"reads": "reads"}}, early, READER])


def check_result_is_collected(cluster, results, expected_error):
    status = cluster.get_status(2)
    assert (status["state"], status["uncollected_result_count"]) == ("collecting", 1)
    assert expected_error in cluster.run("collect", 2, "--results", results, exit_code=1).stderr
    assert read_tree(results) == {"early/x": "a\n"}
    assert cluster.get_status(2)["state"] == "failed"


def test_collector_error_during_the_upload_keeps_the_results(blocked_cluster, results):
    job = write_blocked_job(blocked_cluster, prefix=f"touch {results}/early")
    assert "is stopped" in blocked_cluster.run("run", job, "--results", results, exit_code=1).stderr
    (results / "early").unlink()
    check_result_is_collected(blocked_cluster, results, "the submit failed")


def test_interrupt_during_the_upload_keeps_the_results_through_a_restart(blocked_cluster, results):
    cluster = blocked_cluster
    submit = cluster.spawn("submit", "submit", write_blocked_job(cluster))
    wait_until(lambda: sum(job["uncollected_result_count"] for job in cluster.get_json("jobs")) == 2)
    submit.send_signal(signal.SIGINT)
    assert submit.wait(TIMEOUT_SECONDS) == 1
    cluster.kill_scheduler()
    cluster.start_scheduler()
    wait_until(lambda: cluster.get_status(2)["uncollected_result_count"])
    check_result_is_collected(cluster, results, "the submitter was interrupted")


def test_submit_fails_if_its_job_ends_before_the_upload(blocked_cluster):
    cluster = blocked_cluster
    submit = cluster.spawn("submit", "submit", write_blocked_job(cluster))
    wait_until(lambda: len(cluster.get_json("jobs")) == 2)
    cluster.run("cancel", 2)
    assert submit.wait(TIMEOUT_SECONDS) == 1
    assert "the job ended before the upload of 1 input files" in cluster.read_log("submit")


def test_submit_fails_if_its_job_is_held_before_the_upload(blocked_cluster):
    keys = {"files": {"reads": "reads"}, "hold_on_failure": "1h", "max_failed_tasks": 1}
    job = blocked_cluster.write_job([keys, {"name": "fails", "command": "false", "retries": 0, "disk": 1000}, READER])
    result = blocked_cluster.run("submit", job, exit_code=1)
    assert result.stdout == "" and "job 2 was not completely submitted" in result.stderr
    assert blocked_cluster.get_status(2)["state"] == "held"


@pytest.mark.parametrize("is_file_changed", [False, True])
def test_attached_submit_waits_for_the_upload(start_cluster, results, is_file_changed):
    cluster = start_cluster(worker_count=0)
    (cluster.directory / "reads").write_text("reads")
    waiter = {"name": "waiter", "command": make_wait_command(cluster.directory / "gate")}
    arguments = (cluster.write_job([{"files": {"reads": "reads"}}, READER, waiter]), "--results", results, "--resume")
    client = cluster.spawn("killed", "run", *arguments)
    wait_until(lambda: cluster.get_json("jobs"))
    client.kill()
    client.wait()
    submit = cluster.spawn("submit", "submit", *arguments)
    wait_until((results / ".handoff/collect-1.log").exists)
    if is_file_changed:
        (cluster.directory / "reads").write_text("other")
    cluster.start_worker()
    assert submit.wait(TIMEOUT_SECONDS) == is_file_changed
    assert ("changed after the submit" in cluster.read_log("submit")) == is_file_changed
    assert is_file_changed or cluster.get_status(1)["unsaved_file_count"] == 0


def test_resume_continues_through_an_outage_that_starts_during_its_plan(cluster, results):
    definitions = results / ".handoff/definitions"
    definitions.parent.mkdir(parents=True)
    os.mkfifo(definitions)  # The plan reads it.
    job = cluster.write_job([{"name": "t", "command": "echo a > out/x", "outputs": ["x"], "results": ["x"]}])
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    with definitions.open("w"):
        definitions.unlink()
        cluster.kill_scheduler()
    wait_until(lambda: "cannot reach the scheduler" in cluster.read_log("run"))
    cluster.start_scheduler()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert read_tree(results) == {"t/x": "a\n"}
