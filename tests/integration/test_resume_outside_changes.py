"""The plan of a resume, a takeover and an attach notice the same changes of variables and external files."""

import os
import shutil
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until

JOB = """
tables = ["samples.csv"]
hold_on_failure = "1h"
external.reads = "{fastq}"

[tasks.align]
for = "sample"
inputs = "external/reads"
outputs = "o"
results = ALIGN_RESULTS
rerun = "equivalent"
command = 'echo "${REF:-hg19} $(cat "$fastq")" > out/o'

[tasks.call]
for = "sample"
inputs = "align/o"
outputs = "o"
results = "o"
retries = 0
command = '''CALL_PREFIX; cp in/align/o out'''
"""


class Project:
    """A job whose `call` fails until the test calls open_gate, or waits until then if it `waits`."""

    def __init__(self, directory):
        directory.mkdir()
        self.directory = directory
        self.results = directory / "out"
        self.job_file = directory / "job.toml"
        self.sheet = directory / "samples.csv"
        self.reads = directory / "A.fq"
        self.reads.write_text("old")
        self.sheet.write_text(f"sample,fastq\nA,{self.reads}\n")
        self.gate = directory.parent / "gate"
        self.arguments = ["run", self.job_file, "--results", self.results, "--resume"]

    def write_job(self, delivers_alignment=True, waits=False, suffix=""):
        text = JOB.replace("ALIGN_RESULTS", '"o"' if delivers_alignment else "[]")
        prefix = make_wait_command(self.gate) if waits else f"test -e {self.gate}"
        self.job_file.write_text(text.replace("CALL_PREFIX", prefix) + suffix)

    def open_gate(self):
        self.gate.touch()

    def resume_locally(self, *options, exit_code=0, **variables):
        return run_handoff(*self.arguments, "--local", 1, *options, exit_code=exit_code, env=os.environ | variables)

    def read_call(self):
        return read_tree(self.results)["call/A/o"].strip()


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path / "project")


def restart_worker(cluster, reference):
    if worker := cluster.workers.get("worker"):
        worker.kill()
        wait_until(lambda: cluster.get_json("workers")[0]["state"] != "active")
    cluster.environment["REF"] = reference
    cluster.start_worker(name="worker")


def test_cell_that_is_also_a_files_source_outdates_tasks_that_read_it_by_path(project):
    quality_check = '[files]\nreads = "{fastq}"\n[tasks.qc]\nfor = "sample"\ninputs = "files/reads"\ncommand = "true"\n'
    project.open_gate()
    project.write_job()
    project.resume_locally()
    project.write_job(suffix=quality_check)
    assert " 1 remain" in project.resume_locally().stderr
    project.reads.write_text("new")
    os.utime(project.reads, (1, 1))
    project.resume_locally()
    assert project.read_call() == "hg19 new"
    project.write_job()
    assert " 0 remain" in project.resume_locally().stderr


def test_letter_case_of_header_outdates_results(project):
    project.open_gate()
    project.write_job()
    for header, expected in [("ref", "hg19 old"), ("REF", "hg38 old"), ("ref", "hg19 old")]:
        project.sheet.write_text(f"sample,fastq,{header}\nA,{project.reads},hg38\n")
        project.resume_locally()
        assert project.read_call() == expected
        assert " 0 remain" in project.resume_locally().stderr


@pytest.mark.parametrize("interruption", ["failure", "only", "deleted result"])
def test_rerun_env_outdates_reader_of_result_that_ignore_env_kept(project, interruption):
    project.write_job()
    project.resume_locally(exit_code=1, REF="hg19")
    project.open_gate()
    project.resume_locally("--ignore-env=REF", REF="hg38")
    assert project.read_call() == "hg19 old"
    assert " 0 remain" in project.resume_locally(REF="hg38").stderr
    if interruption == "failure":
        project.gate.unlink()
        project.resume_locally("--rerun-env=REF", exit_code=1, REF="hg38")
        project.open_gate()
    elif interruption == "only":
        project.resume_locally("--rerun-env=REF", "--only=align", REF="hg38")
    else:
        (project.results / "align/A/o").unlink()
    project.resume_locally("--rerun-env=REF", REF="hg38")
    assert project.read_call() == "hg38 old"
    assert " 0 remain" in project.resume_locally(REF="hg38").stderr


def test_rerun_env_outdates_result_of_adopted_task(start_cluster, project):
    cluster = start_cluster(worker_count=0)
    restart_worker(cluster, "hg19")
    project.write_job(delivers_alignment=False)
    cluster.run(*project.arguments, exit_code=1)
    restart_worker(cluster, "hg38")
    project.open_gate()
    assert "took over 1 " in cluster.run(*project.arguments, "--ignore-env=REF").stderr
    assert " 0 remain" in cluster.run(*project.arguments).stderr
    cluster.run(*project.arguments, "--rerun-env=REF")
    assert project.read_call() == "hg38 old"
    assert " 0 remain" in cluster.run(*project.arguments).stderr


def test_takeover_compares_files_after_a_late_collect(cluster, project):
    project.write_job(delivers_alignment=False)
    cluster.run("submit", project.job_file)
    cluster.run("wait", 1, exit_code=1)
    cluster.run("collect", 1, "--results", project.results, exit_code=1)
    project.reads.write_text("newer")
    project.open_gate()
    cluster.run(*project.arguments)
    assert project.read_call() == "hg19 newer"


def test_takeover_compares_files_after_a_restore_of_the_project(cluster, project, tmp_path):
    project.write_job(delivers_alignment=False)
    cluster.run(*project.arguments, exit_code=1)
    shutil.copytree(project.directory, tmp_path / "backup")
    project.reads.write_text("damaged")
    cluster.run(*project.arguments, exit_code=1)
    shutil.rmtree(project.directory)
    shutil.copytree(tmp_path / "backup", project.directory)
    project.open_gate()
    cluster.run(*project.arguments)
    assert project.read_call() == "hg19 old"


def start_detached_job(cluster, project):
    restart_worker(cluster, "hg19")
    project.write_job(waits=True)
    client = cluster.spawn("first", *project.arguments)
    wait_until(lambda: any(job.get("delivered_result_count") for job in cluster.get_json("jobs")))
    wait_until(lambda: "submitted job" in cluster.read_log("first"))
    client.send_signal(signal.SIGINT)
    client.wait()


@pytest.mark.parametrize(
    ("name", "expected", "ignores"),
    [("REF", "hg38 old", False), ("REF", "hg38 old", True), ("fastq", "hg19 newer", False)],
)
def test_resume_of_outdated_live_job_fails_unless_the_change_is_ignored(
    start_cluster, project, name, expected, ignores
):
    cluster = start_cluster(worker_count=0)
    start_detached_job(cluster, project)
    restart_worker(cluster, "hg38") if name == "REF" else project.reads.write_text("newer")
    expected_text = "--ignore-env REF" if name == "REF" else "input external/reads has changed"
    assert expected_text in cluster.run("submit", *project.arguments[1:], exit_code=2).stderr
    client = cluster.spawn("second", *project.arguments, "--ignore-env" if ignores else "--rerun-env", name)
    wait_until(lambda: "attaching" in cluster.read_log("second"))
    assert ("may be outdated" in cluster.read_log("second")) != ignores
    project.open_gate()
    assert client.wait(TIMEOUT_SECONDS) == (0 if ignores else 1)
    cluster.run(*project.arguments, "--rerun-env", name)
    assert project.read_call() == expected


@pytest.mark.parametrize(("reference", "exit_code"), [("hg19", 0), ("hg38", 1)])
def test_attached_resume_compares_workers_that_connect_later(start_cluster, project, reference, exit_code):
    cluster = start_cluster(worker_count=0)
    start_detached_job(cluster, project)
    cluster.workers.pop("worker").kill()
    wait_until(lambda: cluster.get_json("workers")[0]["state"] != "active")
    client = cluster.spawn("second", *project.arguments)
    wait_until(lambda: "attaching" in cluster.read_log("second"))
    project.open_gate()
    restart_worker(cluster, reference)
    assert client.wait(TIMEOUT_SECONDS) == exit_code
    assert ("has changed in REF" in cluster.read_log("second")) == (exit_code == 1)


@pytest.mark.parametrize("kind", ["linked directory", "large script"])
def test_uploaded_script_gets_the_task_index(project, kind):
    for name in "code", "shared":
        (project.directory / name).mkdir()
    script = "echo ${HANDOFF_TASK_INDEX:-unset}\n"
    if kind == "linked directory":
        (project.directory / "code/lib").symlink_to(project.directory / "shared")
        (project.directory / "shared/run.sh").write_text(script)
    else:
        # The variable's name crosses a block boundary.
        (project.directory / "code/run.sh").write_text("\n" * (2**21 - 12) + script)
    project.job_file.write_text(f"""
        axes.part = ["a", "b"]
        files.code = "{"code" if kind == "linked directory" else "code/run.sh"}"
        [tasks.t]
        for = "part"
        inputs = "files/code"
        outputs = "o"
        results = "o"
        command = "bash in/files/code{"/lib/run.sh" if kind == "linked directory" else ""} > out/o"
    """)
    project.resume_locally()
    assert read_tree(project.results) == {"t/a/o": "0\n", "t/b/o": "1\n"}


def write_directory_reader(project, directory):
    project.job_file.write_text(f"""
        axes.sample = ["A"]
        external.data = "{directory}"
        [tasks.call]
        for = "sample"
        outputs = "o"
        results = "o"
        inputs = "external/data"
        command = 'cat in/external/data/z/z/reads > out/o'
    """)


@pytest.mark.parametrize("kind", ["many entries", "results directory", "cycle of links"])
def test_change_anywhere_in_a_directory_is_noticed(project, kind):
    directory = project.directory / "data"
    reads = directory / "z/z/reads"
    reads.parent.mkdir(parents=True)
    reads.write_text("old")
    (directory / "z/source").touch()
    link_count = 10_100 if kind == "many entries" else 0
    for index in range(link_count):
        os.link(reads.parent.parent / "source", directory / f"file-{index}")
    if kind == "results directory":
        (directory / ".handoff").mkdir()
    if kind == "cycle of links":
        for name in "abc":
            (directory / name).symlink_to(directory)
    write_directory_reader(project, directory)
    if kind == "cycle of links":
        assert "a subdirectory of itself" in project.resume_locally(exit_code=2).stderr
        return
    project.resume_locally()
    assert " 0 remain" in project.resume_locally().stderr
    reads.write_text("newer")
    project.resume_locally()
    assert project.read_call() == "newer"


def test_directory_that_a_link_leads_results_to_is_refused(project, tmp_path):
    (tmp_path / "other-disk").mkdir()
    project.results.mkdir()
    (project.results / "call").symlink_to(tmp_path / "other-disk")
    write_directory_reader(project, tmp_path / "other-disk")
    assert "which overlaps" in project.resume_locally(exit_code=2).stderr
