"""`--resume` after a change of a file whose absolute path is a cell of the sheet."""

import os

import pytest
from harness import read_tree, run_handoff

JOB = """
tables = ["samples.csv"]
tasks.align = { for = "sample", outputs = "o", command = 'cat "$fastq" > out/o' }
tasks.sort = { for = "sample", inputs = "align/o", outputs = "o", results = "o", command = "cp in/*/o out" }
tasks.call = { inputs = "sort/o", outputs = "o", results = "o", command = "cat in/sort/*/o > out/o" }
"""


@pytest.fixture(autouse=True)
def job_file(tmp_path):
    rows = ["sample,Fastq,Log"]
    for sample in "AB":
        (tmp_path / f"{sample}.fq").write_text(sample)
        (tmp_path / f"{sample}.log").touch()
        rows.append(f"{sample},{tmp_path}/{sample}.fq,{tmp_path}/{sample}.log")
    (tmp_path / "samples.csv").write_text("\n".join(rows))
    (tmp_path / "job.toml").write_text(JOB)
    return tmp_path / "job.toml"


@pytest.fixture
def resume_job(job_file, results):
    return lambda *options, **keys: run_handoff(
        "run", job_file, "--results", results, "--resume", "--local", 1, *options, **keys
    )


def list_remaining_tasks(resume_job, *options):
    return [line.partition(":")[0] for line in resume_job("--dry-run", *options).stdout.splitlines()]


@pytest.mark.parametrize("changed", ["size", "time"])
def test_replaced_file_outdates_its_descendants_and_is_named(resume_job, results, tmp_path, changed):
    resume_job()
    path = tmp_path / "A.fq"
    time_ns = path.stat().st_mtime_ns - (10**9 if changed == "time" else 0)
    path.write_text("x" if changed == "time" else "xx")
    os.utime(path, ns=(time_ns, time_ns))
    assert f"sort/A/o is outdated: file {path} of column fastq has changed" in resume_job("--dry-run").stdout
    assert list_remaining_tasks(resume_job, "--ignore-env=*") == ["align/A", "sort/A", "call"]
    assert str(path) in resume_job().stderr
    assert read_tree(results)["call/o"] == path.read_text() + "B"
    # The changed output of `align` is no evidence that it is random, which would outdate `call`.
    (results / "sort/A/o").unlink()
    assert list_remaining_tasks(resume_job) == ["align/A", "sort/A"]


def test_change_outlasts_a_failed_resume(resume_job, job_file, results, tmp_path):
    gate = tmp_path / "gate"
    text = JOB.replace('command = "cat', f'retries = 0, command = "test -e {gate}; cat')
    text = text.replace("sort = {", "sort = { columns = [],")
    job_file.write_text(text.replace("command =", 'rerun = "equivalent", command ='))
    gate.touch()
    resume_job()
    gate.unlink()
    (tmp_path / "A.fq").write_text("new")
    resume_job(exit_code=1)
    (tmp_path / "A.fq").unlink()
    gate.touch()
    resume_job()
    assert read_tree(results)["call/o"] == "newB"


def test_missing_file_is_no_change(resume_job, tmp_path):
    resume_job()
    (tmp_path / "A.fq").unlink()
    assert " 0 remain" in resume_job().stderr
    (tmp_path / "A.fq").write_text("new")
    assert list_remaining_tasks(resume_job) == ["align/A", "sort/A", "call"]


def test_ignored_column_is_remembered(resume_job, tmp_path):
    resume_job()
    (tmp_path / "A.log").write_text("1")
    assert " 0 remain" in resume_job("--ignore-env=Log").stderr
    (tmp_path / "B.log").write_text("1")
    assert list_remaining_tasks(resume_job) == []
    assert len(list_remaining_tasks(resume_job, "--rerun-env=Log")) == 5


def test_source_of_files_entry_is_compared_by_content(resume_job, job_file, tmp_path):
    job_file.write_text('files.reads = "{fastq}"' + JOB.replace("align = {", 'align = { inputs = "files/reads",'))
    resume_job()
    os.utime(tmp_path / "A.fq", (1, 1))
    assert list_remaining_tasks(resume_job) == []


def test_replaced_file_outdates_check(resume_job, job_file, tmp_path):
    job_file.write_text('tables = ["samples.csv"]\ntasks.t = { for = "sample", command = "test -s $fastq" }')
    resume_job()
    (tmp_path / "B.fq").write_text("")
    assert resume_job("--dry-run").stdout == f"t/B: file {tmp_path}/B.fq of column fastq has changed\n"


def test_later_collect_records_the_files_as_they_were_at_the_submit(cluster, job_file, results, tmp_path):
    cluster.run("submit", job_file)
    cluster.wait_for_task(1, "call", "finished")
    (tmp_path / "A.fq").write_text("new")
    cluster.run("collect", 1, "--results", results)
    cluster.run("run", job_file, "--results", results, "--resume")
    assert read_tree(results)["call/o"] == "newB"
