"""What is no change of a job's inputs neither outdates its results nor refuses its resume."""

import os
import re

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until
from test_resume_lineage import NONCE, make_task, resume


def write_sheet_job(cluster, name, sheet, prefix="true", keys=""):
    (cluster.directory / f"{name}.csv").write_text(sheet)
    return cluster.write_job(f"""
        tables = ["{name}.csv"]
        {keys}
        [tasks.align]
        for = ["sample"]
        outputs = ["bam"]
        results = ["bam"]
        command = '''{prefix}; echo $HANDOFF_JOB_ID > out/bam'''
        """)


def test_spelling_of_another_batch_outdates_nothing(cluster, results):
    first = write_sheet_job(cluster, "first", "Sample,lane\nS1,1\n")
    second = write_sheet_job(cluster, "second", "sample,lane\nS2,1\n")
    for job in (first, second, first, second):
        resume(cluster, job, results)
    assert read_tree(results) == {"align/S1/bam": "1\n", "align/S2/bam": "2\n"}
    resume(cluster, write_sheet_job(cluster, "first", "sample,lane\nS1,1\n"), results)
    assert read_tree(results) == {"align/S1/bam": "5\n", "align/S2/bam": "2\n"}


def test_directory_result_that_contains_a_manifest_is_replaced(cluster, results):
    for version in ("1", "2"):
        command = f"mkdir -p out/x/.handoff; echo {version} > out/x/.handoff/manifest"
        resume(cluster, cluster.write_job([make_task("bundle", command)]), results)
        assert (results / "bundle/x/.handoff/manifest").read_text() == f"{version}\n"


def test_unrecorded_result_below_a_directory_in_env_is_replaced(cluster, tmp_path):
    project = tmp_path / "project"
    (project / "out/t").mkdir(parents=True)
    (project / "out/t/x").write_text("unrecorded")
    (project / "reference").write_text("a")
    job = cluster.write_job([make_task("t", f"echo {NONCE} > out/x", env={"PROJECT": str(project)})])
    resume(cluster, job, project / "out")
    assert read_tree(project / "out") == {"t/x": "1.1\n"}


@pytest.mark.parametrize("has_other_digest", [False, True])
def test_attach_depends_neither_on_external_records_nor_on_the_claim(cluster, results, tmp_path, has_other_digest):
    gate, log = tmp_path / "gate", tmp_path / "log"
    job = write_sheet_job(cluster, "samples", "sample\nS1\n", make_wait_command(gate), f'env.LOG = "{log}"')
    cluster.run("submit", job, "--results", results)
    log.write_text("exists")
    if has_other_digest:  # As release 0.4.0 wrote for a job with [files].
        (claim,) = results.glob(".handoff/claim-*/paths")
        claim.write_text(re.sub("definition\t.*", "definition\t0000000000000001", claim.read_text()))
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: "attaching to it" in cluster.read_log("run") or client.poll() is not None)
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert read_tree(results) == {"align/S1/bam": "1\n"}


def test_touch_of_a_source_that_files_names_by_a_relative_path_outdates_nothing(cluster, results):
    reads = cluster.directory.resolve() / "reads"
    reads.write_text("a")
    job = write_sheet_job(
        cluster, "samples", f"sample,path\nS1,{reads}\n", keys='files.reads = "./reads"\nexternal = {}'
    )
    job.write_text(job.read_text() + 'inputs = ["files/reads"]\n')
    resume(cluster, job.name, results, cwd=cluster.directory)
    os.utime(reads, (1, 1))
    resume(cluster, job.name, results, cwd=cluster.directory)
    assert read_tree(results) == {"align/S1/bam": "1\n"}
