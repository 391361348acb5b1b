"""An index stays newer than its file after a rollback, a takeover and --only."""

import subprocess

import pytest
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, run_handoff, wait_until

JOB = """
files.reference = "reference"
hold_on_failure = "1h"

[tasks.align]
inputs = "files/reference"
outputs = ["stats", "bam"]
results = RESULTS
command = "touch out/stats; sleep 0.1; CONTENT > out/bam"

[tasks.index]
inputs = "align/bam"
outputs = "bai"
results = "bai"
command = "sleep 0.05; wc -c < in/align/bam > out/bai"

[tasks.call]
inputs = ["align/bam", "index/bai"]
outputs = "order"
results = "order"
retries = 0
command = '''PREFIX; cd in; ls -tr */* > ../out/order'''
"""


def write_job(cluster, results='"bam"', content="echo reads", prefix="true"):
    (cluster.directory / "reference").touch()
    return cluster.write_job(JOB.replace("RESULTS", results).replace("CONTENT", content).replace("PREFIX", prefix))


def is_index_newer(results):
    return (results / "align/bam").stat().st_mtime_ns < (results / "index/bai").stat().st_mtime_ns


@pytest.mark.parametrize("change", ["deleted file", "touched input"])
def test_index_outside_only_stays_newer(stopped_cluster, results, change):
    arguments = ["run", write_job(stopped_cluster), "--results", results, "--local", 1, "--resume"]
    run_handoff(*arguments)
    (results / "align/bam").unlink() if change == "deleted file" else (stopped_cluster.directory / "reference").touch()
    run_handoff(*arguments, "--only", "align")
    assert is_index_newer(results)


def test_outdated_index_outside_only_stays_older(stopped_cluster, results):
    job = write_job(stopped_cluster, content="date +%s%N")
    arguments = ["run", job, "--results", results, "--local", 1, "--resume"]
    run_handoff(*arguments)
    (results / "align/bam").unlink()
    for name in ("index", "call"):  # The job may not outdate the results that it sees.
        (results / name).rename(results.with_name(name))
    run_handoff(*arguments, "--only", "align")
    for name in ("index", "call"):
        results.with_name(name).rename(results / name)
    run_handoff(*arguments, "--only", "align")
    assert not is_index_newer(results)


def test_index_is_dated_after_a_touched_result_without_birth_times(stopped_cluster, results):
    results.mkdir()
    launcher = ["unshare", "--user", "--map-root-user", "--mount"]
    if subprocess.run([*launcher, "mount", "-t", "ramfs", "ramfs", results]).returncode != 0:
        pytest.skip("cannot mount ramfs in a user namespace")
    script = """
        mount -t ramfs ramfs "$1"; cd "$1"; shift
        "$@"; touch align/bam; sleep 0.05; chmod g+w index/bai; "$@"
        test index/bai -nt align/bam
    """
    command = [BINARY, "run", write_job(stopped_cluster), "--results", ".", "--local", "1", "--resume"]
    subprocess.run([*launcher, "sh", "-ec", script, "sh", results, *command], check=True, timeout=TIMEOUT_SECONDS)


def test_takeover_after_a_touched_input_keeps_the_index_newer(cluster, results):
    cluster.run("run", write_job(cluster, results="[]", prefix="false"), "--results", results, exit_code=1)
    output = cluster.run("run", write_job(cluster, results="[]"), "--results", results, "--resume")
    assert "took over 1 " in output.stderr
    assert (results / "call/order").read_text().split() == ["align/bam", "index/bai"]


def test_rollback_keeps_an_index_with_unchanged_bytes_newer(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    job = write_job(cluster, content="date +%s%N", prefix=make_wait_command(tmp_path / "gate"))
    job.write_text(job.read_text().replace('inputs = "files/reference"', ""))
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_until(lambda: (results / "index/bai").exists() and (results / "align/bam").exists())
    first_content = (results / "align/bam").read_text()
    cluster.workers["worker-0"].kill()
    cluster.start_worker()
    (tmp_path / "gate").touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert (results / "align/bam").read_text() != first_content
    assert (results / "call/order").read_text().split() == ["align/bam", "index/bai"]
    assert is_index_newer(results)
