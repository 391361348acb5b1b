"""Results that are right stay current after reruns, takeovers, unrelated jobs and a restore of their directory."""

import shutil

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

ROLLBACK_JOB = """
hold_on_failure = "1h"
tasks.split = { outputs = "reads", command = 'date +%s%N > out/reads' }

[tasks.align]
inputs = ["split/reads"]
outputs = ["bam", "version", "index"]
results = ["bam", "version"]
rerun = "RERUN_MODE"
command = 'cat in/split/reads | tee out/bam > out/index; echo 1.0 > out/version'

[tasks.call]
inputs = ["align/index", "split/reads"]
outputs = ["vcf"]
results = ["vcf"]
retries = 0
command = '''echo started >> ROOT/starts; WAIT; test ! -e ROOT/fails; cp in/align/index out/vcf'''
"""
KEPT_JOB = """
tasks.align = { outputs = "bam", results = "bam", command = "echo reads > out/bam" }
tasks.call = { inputs = "align/bam", outputs = "vcf", results = "vcf", command = '''WAIT; date +%s%N > out/vcf''' }
"""
LOGGING_JOB = """
name = "other"
tasks.report = { keep_logs = true, outputs = "x", results = "x", command = "date +%s%N >&2; touch out/x" }
"""


def list_remaining_tasks(cluster, command):
    return cluster.run(*command, "--dry-run").stdout


@pytest.mark.parametrize(("rerun", "is_held"), [("equivalent", False), ("consistent", True)])
def test_result_that_a_rollback_repeats_stays_current(start_cluster, results, tmp_path, rerun, is_held):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    text = ROLLBACK_JOB.replace("RERUN_MODE", rerun).replace("ROOT", str(tmp_path))
    job = cluster.write_job(text.replace("WAIT", make_wait_command(tmp_path / "gate")))
    command = ["run", job, "--results", results, "--resume"]
    starts = tmp_path / "starts"
    starts.touch()
    client = cluster.spawn("run", *command)
    wait_until(lambda: starts.read_text() and cluster.get_status(1)["delivered_result_count"] == 2)
    (worker,) = cluster.workers.values()
    worker.kill()
    start_count = len(starts.read_text())
    cluster.start_worker()
    wait_until(lambda: len(starts.read_text()) > start_count)
    if is_held:
        (tmp_path / "fails").touch()
    (tmp_path / "gate").touch()
    assert client.wait(TIMEOUT_SECONDS) == int(is_held)
    if is_held:
        (tmp_path / "fails").unlink()
        cluster.run(*command)
    files = read_tree(results)
    assert files["align/bam"] == files["call/vcf"]
    assert list_remaining_tasks(cluster, command) == ""


def test_result_that_a_rollback_repeats_stays_current_in_a_failed_job(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    text = ROLLBACK_JOB.replace("RERUN_MODE", "consistent").replace('hold_on_failure = "1h"', "")
    text += '[tasks.last]\ninputs = "call/vcf"\noutputs = "x"\nresults = "x"\nretries = 0\ncommand = "false"\n'
    job = cluster.write_job(text.replace("ROOT", str(tmp_path)).replace("WAIT", make_wait_command(tmp_path / "gate")))
    command = ["run", job, "--results", results, "--resume"]
    starts = tmp_path / "starts"
    starts.touch()
    client = cluster.spawn("run", *command)
    wait_until(lambda: starts.read_text() and cluster.get_status(1)["delivered_result_count"] == 2)
    (worker,) = cluster.workers.values()
    worker.kill()
    cluster.start_worker()
    wait_until(lambda: cluster.get_status(1)["rerun_count"] == 2)
    (tmp_path / "gate").touch()
    assert client.wait(TIMEOUT_SECONDS) == 1
    files = read_tree(results)
    assert files["align/bam"] == files["call/vcf"]
    assert [line.split(":")[0] for line in list_remaining_tasks(cluster, command).splitlines()] == ["last"]


UNCHANGED_RESULTS_JOB = """
hold_on_failure = "1h"
external = {}
tasks.split = { outputs = ["chunk", "count"], results = "count", command = 'date +%N > out/chunk; echo 9 > out/count' }
tasks.report = { inputs = "split/count", outputs = "o", results = "o", command = "cp in/split/count out/o" }

[tasks.call]
inputs = "split/chunk"
outputs = "o"
results = "o"
retries = 0
command = '''WAIT; test -e ROOT/fixed; cp in/split/chunk out/o'''
"""


@pytest.mark.parametrize("scheme", ["", "file://"], ids=["directory", "url"])
def test_takeover_adopts_a_rerun_that_has_changed_no_delivered_result(start_cluster, results, tmp_path, scheme):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    text = UNCHANGED_RESULTS_JOB.replace("ROOT", str(tmp_path))
    job = cluster.write_job(text.replace("WAIT", make_wait_command(tmp_path / "gate")))
    command = ["run", job, "--results", f"{scheme}{results}", "--resume"]
    client = cluster.spawn("run", *command)
    wait_until(lambda: (results / "report/o").exists() and cluster.get_status(1)["delivered_result_count"] == 2)
    (worker,) = cluster.workers.values()
    worker.kill()
    cluster.start_worker()
    wait_until(lambda: cluster.get_status(1)["rerun_count"] > 0)
    (tmp_path / "gate").touch()
    assert client.wait(TIMEOUT_SECONDS) == 1
    (tmp_path / "fixed").touch()
    cluster.run(*command)
    assert cluster.get_status(2)["attempt_count"] == 1
    assert list_remaining_tasks(cluster, command) == ""


@pytest.fixture
def blocked_resume(cluster, results, tmp_path):
    """Returns the command and the process of a resume that keeps align/bam, and whose task waits for the gate."""
    gate = tmp_path / "gate"
    gate.touch()
    job = cluster.write_job(KEPT_JOB.replace("WAIT", make_wait_command(gate)))
    command = ["run", job, "--results", results, "--resume"]
    cluster.run(*command)
    (results / "call/vcf").unlink()
    shutil.copytree(results, tmp_path / "backup")
    gate.unlink()
    client = cluster.spawn("run", *command)
    wait_until(lambda: "submitted job 2" in cluster.read_log("run"))
    cluster.wait_for_task(2, "call", "running")
    return command, client


def test_log_of_an_unrelated_job_outdates_nothing(cluster, results, tmp_path, blocked_resume):
    command, client = blocked_resume
    for _ in range(2):
        cluster.run("run", cluster.write_job(LOGGING_JOB), "--results", results, "--resume")
        (results / "report/x").unlink()
    (tmp_path / "gate").touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert list_remaining_tasks(cluster, command) == ""


@pytest.mark.parametrize("is_intact", [True, False])
def test_collect_verifies_the_kept_results_of_a_restored_directory(
    cluster, results, tmp_path, blocked_resume, is_intact
):
    _, client = blocked_resume
    client.kill()
    client.wait()
    shutil.rmtree(results)
    shutil.copytree(tmp_path / "backup", results)
    if not is_intact:
        (results / "align/bam").write_text("other\n")
    (tmp_path / "gate").touch()
    cluster.run("collect", 2, "--results", results, "--overwrite", exit_code=0 if is_intact else 1)
    assert (results / "call/vcf").exists()
