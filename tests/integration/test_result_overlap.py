"""A delivery replaces only an earlier version of its result, and only in the job's own directory."""

import os
import resource
import shutil
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

FILES_JOB = """
axes.sample = ["S1", "S2"]
[tasks.call]
outputs = ["vcf/{sample}"]
results = ["vcf/{sample}"]
command = "mkdir -p out/vcf; echo file | tee out/vcf/S1 > out/vcf/S2"
"""
FILE_RESULTS = {"call/vcf/S1": "file\n", "call/vcf/S2": "file\n"}
DIRECTORY_JOB = """
[tasks.call]
outputs = ["vcf"]
results = ["vcf"]
command = "mkdir out/vcf; echo directory > out/vcf/S1"
"""
DIRECTORY_RESULTS = {"call/vcf/S1": "directory\n"}
RESULT_TASK = '\ntasks.t = { outputs = ["x"], results = ["x"], command = "echo new > out/x", %s }'


def run_resume(cluster, job, results, *arguments, **options):
    return cluster.run("run", cluster.write_job(job), "--results", results, "--resume", *arguments, **options)


@pytest.mark.parametrize("is_directory_first", [False, True])
def test_result_that_overlaps_earlier_results_is_refused_until_they_are_gone(cluster, results, is_directory_first):
    versions = [(FILES_JOB, FILE_RESULTS), (DIRECTORY_JOB, DIRECTORY_RESULTS)]
    (first_job, first_results), (second_job, second_results) = versions[::-1] if is_directory_first else versions
    run_resume(cluster, first_job, results)
    assert "the resume would be refused" in run_resume(cluster, second_job, results, "--dry-run").stderr
    assert str(results / "call/vcf") in run_resume(cluster, second_job, results, exit_code=2).stderr
    assert read_tree(results) == first_results
    shutil.rmtree(results / "call/vcf")
    run_resume(cluster, second_job, results)
    assert "0 remain" in run_resume(cluster, second_job, results).stderr
    assert read_tree(results) == second_results
    run_resume(cluster, first_job, results, exit_code=2)


def test_directory_result_is_replaced_by_its_next_version(cluster, results):
    (results / "call/vcf").mkdir(parents=True)
    run_resume(cluster, DIRECTORY_JOB, results)
    run_resume(cluster, DIRECTORY_JOB.replace("echo directory", "echo changed"), results)
    assert read_tree(results) == {"call/vcf/S1": "changed\n"}


def test_directory_of_the_user_is_never_replaced(cluster, results):
    (results / "call/vcf").mkdir(parents=True)
    (results / "call/vcf/notes").write_text("mine")
    assert "would replace a directory" in run_resume(cluster, DIRECTORY_JOB, results, exit_code=2).stderr
    job_id = cluster.submit(DIRECTORY_JOB)
    stderr = cluster.run("collect", job_id, "--results", results, "--overwrite", exit_code=2).stderr
    assert "would replace a directory" in stderr
    assert read_tree(results) == {"call/vcf/notes": "mine"}


def test_directory_that_appears_during_the_job_is_not_replaced(cluster, results):
    job = DIRECTORY_JOB.replace("mkdir out/vcf;", f"mkdir -p out/vcf {results}/call/vcf/mine;")
    assert "would replace a directory" in run_resume(cluster, job, results, exit_code=1).stderr
    (results / "call/vcf/mine").rmdir()
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == DIRECTORY_RESULTS


@pytest.mark.parametrize("source", ["file", "link", "directory", "sheet", "job"])
@pytest.mark.parametrize("command", ["run", "collect"])
def test_file_that_the_job_reads_is_never_overwritten(cluster, results, source, command):
    path = results / "t/x"
    path.parent.mkdir(parents=True)
    (cluster.directory / "link").symlink_to(path)
    reader = RESULT_TASK % 'inputs = ["files/input"]'
    job_text = {
        "file": f'files.input = "{path}"' + reader,
        "link": 'files.input = "link"' + reader,
        "directory": f'files.input = "{path.parent}"' + reader,
        "sheet": f'tables = ["{path}"]' + RESULT_TASK % "cpus = 1",
        "job": RESULT_TASK % "cpus = 1",
    }[source]
    text = job_text if source == "job" else "sample\nS1\n"
    path.write_text(text)
    job = path if source == "job" else cluster.write_job(job_text)
    arguments = [job, "--resume"] if command == "run" else [int(cluster.run("submit", job).stdout), "--overwrite"]
    assert "which the job reads" in cluster.run(command, *arguments, "--results", results, exit_code=2).stderr
    if command == "collect":
        cluster.run("cancel", arguments[0])
    assert path.read_text() == text


@pytest.mark.parametrize("inputs", ['["files/input"]', "[]"])
def test_collect_keeps_a_source_after_the_submit_directory_is_gone(cluster, results, inputs):
    for name in ("t", "scratch"):
        (results / name).mkdir(parents=True)
    (results / "t/x").write_text("source")
    (results / "job.toml").write_text('files.input = "t/x"' + RESULT_TASK % f"inputs = {inputs}")
    cluster.run("submit", "../job.toml", cwd=results / "scratch")
    (results / "scratch").rmdir()
    assert "which the job reads" in cluster.run("collect", 1, "--results", results, "--overwrite", exit_code=2).stderr
    cluster.run("cancel", 1)
    assert (results / "t/x").read_text() == "source"


def make_gated_job(gate):
    return [
        {"files": {"input": "input"}},
        {"name": "early", "command": "echo a > out/x", "outputs": ["x"], "results": ["x"]},
        {"name": "late", "command": f"{make_wait_command(gate)}; echo b > out/x", "outputs": ["x"], "results": ["x"]},
        {"name": "reader", "command": "true", "inputs": ["files/input", "late/x"]},
    ]


def start_and_detach(cluster, job, results):
    (cluster.directory / "input").write_text("reads")
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_until(lambda: "submitted job" in cluster.read_log("run") and cluster.get_status(1)["delivered_result_count"])
    client.send_signal(signal.SIGINT)
    assert client.wait(TIMEOUT_SECONDS) == 130


def test_copy_of_the_directory_takes_no_result(cluster, results, tmp_path):
    job = cluster.write_job(make_gated_job(tmp_path / "gate"))
    start_and_detach(cluster, job, results)
    renamed = results.rename(tmp_path / "renamed")
    collector = cluster.spawn("collect", "collect", 1, "--results", renamed)
    wait_until(lambda: cluster.get_status(1)["results_directory"]["path"] == str(renamed))
    collector.kill()
    collector.wait()
    copy = shutil.copytree(renamed, tmp_path / "copy")
    (tmp_path / "gate").touch()
    for command in ["collect", 1], ["run", job, "--resume"]:
        assert f"is a copy of {renamed}" in cluster.run(*command, "--results", copy, exit_code=2).stderr
    shutil.rmtree(renamed)
    cluster.run("collect", 1, "--results", copy)
    assert read_tree(copy) == {"early/x": "a\n", "late/x": "b\n"}


def test_copy_of_the_directory_takes_over_no_held_job(cluster, results, tmp_path):
    job = 'name = "job"\nhold_on_failure = "1h"\ntasks.fails = { command = "false", retries = 0 }'
    run_resume(cluster, job, results, exit_code=1)
    copy = shutil.copytree(results, tmp_path / "copy")
    assert "is a copy of" in run_resume(cluster, job, copy, exit_code=2).stderr
    assert [status["state"] for status in cluster.get_json("jobs")] == ["held"]


def test_attach_follows_files_that_were_touched_and_moved(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=0)
    project = tmp_path / "project"
    project.mkdir()
    (project / "input").write_text("reads")
    (project / "job.toml").write_text('files.input = "input"' + RESULT_TASK % 'inputs = ["files/input"]')
    client = cluster.spawn("killed", "run", project / "job.toml", "--results", results)
    wait_until(lambda: cluster.get_json("jobs"))
    client.kill()
    client.wait()
    project = project.rename(tmp_path / "moved")
    os.utime(project / "input", (1, 1))
    cluster.start_worker()
    cluster.run("run", project / "job.toml", "--results", results, "--resume")
    assert [status["state"] for status in cluster.get_json("jobs")] == ["finished"]


def test_truncated_append_leaves_the_claim_readable(cluster, results, tmp_path):
    job = cluster.write_job(make_gated_job(tmp_path / "gate"))
    start_and_detach(cluster, job, results)
    (claim,) = results.glob(".handoff/claim-*/paths")

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (claim.stat().st_size + 4,) * 2)

    arguments = ("run", job, "--results", results, "--resume")
    cluster.run(*arguments, exit_code=1, preexec_fn=limit_file_size, restore_signals=False)
    assert claim.read_text().endswith("\nover")
    cluster.run("submit", *arguments[1:])
    assert claim.read_text().endswith("\njob\t1\noverwrite\n")
    (tmp_path / "gate").touch()
    cluster.run("collect", 1, "--results", results)
