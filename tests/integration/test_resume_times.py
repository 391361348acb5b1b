"""After a resume, an output is newer than its inputs, as in a fresh run."""

import os
import time

import pytest

JOB = """
files.reference = "reference"

[tasks.align]
inputs = ["files/reference"]
outputs = ["stats", "bam"]
results = ["bam"]
command = "sleep 0.05; echo reads > out/bam; sleep 0.05; touch out/stats"

[tasks.index]
inputs = ["align/bam"]
outputs = ["bai"]
results = ["bai"]
command = "sleep 0.05; wc -c < in/align/bam > out/bai"

[tasks.unpack]
inputs = ["align/bam"]
outputs = ["old"]
results = ["old"]
command = "touch -d @1000000000 out/old"

[tasks.call]
inputs = ["files/reference", "align/*", "index/bai"]
outputs = ["order"]
results = ["order"]
command = "cd in; ls -tr */* > ../out/order"
"""
EXPECTED_ORDER = ["files/reference", "align/bam", "align/stats", "index/bai"]


@pytest.mark.parametrize("touches_reference", [False, True])
def test_kept_index_stays_newer_than_recomputed_file(cluster, results, touches_reference):
    reference = cluster.directory / "reference"
    reference.write_text("ACGT")
    job = cluster.write_job(JOB)
    for _ in range(3):
        cluster.run("run", job, "--results", results, "--resume")
        assert (results / "call/order").read_text().split() == EXPECTED_ORDER
        assert (results / "align/bam").stat().st_mtime < (results / "index/bai").stat().st_mtime
        (results / "align/bam").unlink()
        (results / "call/order").unlink()
        if touches_reference:
            reference.touch()
        else:
            assert (results / "unpack/old").stat().st_mtime == 1_000_000_000
    assert [
        status["attempt_count"] for status in sorted(cluster.get_json("jobs"), key=lambda status: status["id"])
    ] == [4, 2, 2]


def test_kept_results_do_not_follow_an_input_into_the_future(cluster, results):
    reference = cluster.directory / "reference"
    reference.write_text("ACGT")
    os.utime(reference, (0, time.time() + 86400))
    job = cluster.write_job(JOB)
    cluster.run("run", job, "--results", results)
    (results / "index/bai").unlink()
    cluster.run("run", job, "--results", results, "--resume")
    assert (results / "align/bam").stat().st_mtime < (results / "index/bai").stat().st_mtime


def test_kept_index_is_dated_after_a_touched_result_despite_chmod(cluster, results):
    (cluster.directory / "reference").write_text("ACGT")
    job = cluster.write_job(JOB)
    cluster.run("run", job, "--results", results)
    bam, index = results / "align/bam", results / "index/bai"
    bam.touch()
    while index.stat().st_ctime_ns <= bam.stat().st_mtime_ns:
        index.chmod(0o640)
    cluster.run("run", job, "--results", results, "--resume")
    assert bam.stat().st_mtime_ns < index.stat().st_mtime_ns
