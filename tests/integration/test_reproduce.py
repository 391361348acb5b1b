"""`handoff reproduce`."""

import json
import os
import subprocess

import pytest
from harness import read_tree, run_handoff

JOB = r"""
axes.sample = ["S1", "S2"]
files."ref.fa" = "ref.fa"
env = { history = "HISTORY", note = "it's $HOME" }

[tasks.align]
for = ["sample"]
inputs = ["files/ref.fa"]
outputs = ["bam"]
results = ["bam"]
command = 'echo align $sample >> "$history"; echo $sample $(cat in/files/ref.fa) > out/bam'

[tasks.index]
for = ["sample"]
inputs = ["align/bam"]
outputs = ["db"]
command = 'echo index $sample >> "$history"; mkdir out/db; rev in/align/bam > out/db/part'

[tasks.call]
for = ["sample"]
inputs = ["files/ref.fa", "align/bam", "index/db"]
outputs = ["nested/vcf"]
results = ["nested/vcf"]
cpus = 2
retries = 0
command = '''
echo "$sample $note $HANDOFF_TASK_NAME $HANDOFF_CPUS"
cat "$HANDOFF_INPUTS" "$HANDOFF_OUTPUTS" in/files/ref.fa in/align/bam in/index/db/part
echo calls | handoff put nested/vcf -
[ $sample = S1 ] || exit 7
'''
"""


@pytest.fixture
def job(tmp_path):
    (tmp_path / "ref.fa").write_text("ACGT\n")
    path = tmp_path / "job.toml"
    path.write_text(JOB.replace("HISTORY", str(tmp_path / "history")))
    return path


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "debug it"


def run_script(directory, *arguments):
    return subprocess.run([directory / "run", *arguments], capture_output=True, text=True)


def test_script_repeats_the_failed_attempt_after_the_workers_have_deleted_its_inputs(cluster, job, results, directory):
    cluster.run("run", job, "--results", results, exit_code=1)
    cluster.check_cleanup()
    delivered = read_tree(results)
    job.with_name("history").unlink()
    output = cluster.get_json(
        "reproduce", job, "call/S2", "--directory", directory, "--results", results, "--compare", 1
    )
    assert output == {"script": str(directory / "run"), "recomputed_task_count": 1, "inputs": "identical"}
    assert job.with_name("history").read_text() == "index S2\n"
    expected_stdout = cluster.get_json("logs", 1, "call/S2")["last_report"]["exit"]["stdout_tail"]
    assert expected_stdout.endswith("ACGT\nS2 ACGT\nTGCA 2S\n")
    for _ in range(2):
        process = run_script(directory)
        assert (process.returncode, process.stdout, process.stderr) == (7, expected_stdout, "")
    command = "echo $sample; cat out/nested/vcf; echo edited | tee in/align/bam > in/files/ref.fa"
    assert run_script(directory, "sh", "-c", command).stdout == "S2\ncalls\n"
    assert read_tree(results) == delivered and job.with_name("ref.fa").read_text() == "ACGT\n"


def test_only_ancestors_run_on_a_temporary_cluster(job, directory):
    assert (
        run_handoff("reproduce", job, "call/S1", "--directory", directory, "--local", 1).stdout == f"{directory}/run\n"
    )
    assert job.with_name("history").read_text() == "align S1\nindex S1\n"
    assert run_script(directory).returncode == 0
    assert sorted(path.name for path in directory.iterdir()) == ["bin", "run", "work"]


def test_task_with_local_inputs_needs_no_cluster(job, directory):
    run_handoff("reproduce", job, "align/S2", "--directory", directory)
    assert run_script(directory).returncode == 0
    assert read_tree(directory / "work") == {"in/files/ref.fa": "ACGT\n", "out/bam": "S2 ACGT\n"}
    assert (directory / "work/in/files/ref.fa").stat().st_mtime_ns == job.with_name("ref.fa").stat().st_mtime_ns


def test_inputs_that_differ_from_those_of_the_attempt_are_reported(cluster, directory):
    producer = {"name": "random", "command": "head -c 16 /dev/urandom > out/x", "outputs": ["x"]}
    job = cluster.write_job([producer, {"name": "t", "command": "false", "inputs": ["random/x"]}])
    cluster.run("run", job, exit_code=1)
    process = cluster.run("reproduce", job, "t", "--directory", directory, "--compare", 1, "--json")
    assert json.loads(process.stdout)["inputs"] == "different" and "warning: the inputs differ" in process.stderr


@pytest.mark.parametrize("changed_path", ["ref.fa", "image/bin/sh"])
def test_changed_external_input_or_image_is_reported(cluster, tmp_path, changed_path):
    (tmp_path / "image/bin").mkdir(parents=True)
    for path in ("ref.fa", "image/bin/sh"):
        (tmp_path / path).touch()
    job = tmp_path / "job.toml"
    job.write_text("""
        external.ref = "ref.fa"
        tasks.t = { inputs = ["external/ref"], container = "image", wrapper = "false", command = "true", retries = 0 }
    """)
    cluster.run("run", job, exit_code=1)
    arguments = ("reproduce", job, "t", "--compare", 1, "--directory")
    assert cluster.get_json(*arguments, tmp_path / "before")["inputs"] == "identical"
    (tmp_path / changed_path).write_text("changed")
    assert cluster.get_json(*arguments, tmp_path / "after")["inputs"] == "different"


def test_failed_ancestor_leaves_no_script_and_the_command_can_be_repeated(cluster, directory, tmp_path):
    producers = [{"name": name, "command": f"cp {tmp_path}/{name} out/x", "outputs": ["x"]} for name in "ab"]
    job = cluster.write_job([*producers, {"name": "t", "command": "cat in/*/x", "inputs": ["a/x", "b/x"]}])
    (tmp_path / "a").write_text("a")
    stderr = cluster.run("reproduce", job, "t", "--directory", directory, exit_code=1).stderr
    assert "input b/x could not be recomputed" in stderr and not (directory / "run").exists()
    (tmp_path / "a").rename(tmp_path / "b")
    cluster.run("reproduce", job, "t", "--directory", directory)
    assert run_script(directory).stdout == "aa"


def test_optional_input_of_a_failed_producer_is_left_out(cluster, directory):
    task = {"name": "t", "command": 'ls in; cat "$HANDOFF_INPUTS"', "optional_inputs": ["a/x"]}
    job = cluster.write_job([{"name": "a", "command": "false", "outputs": ["x"]}, task])
    assert "is left out" in cluster.run("reproduce", job, "t", "--directory", directory).stderr
    process = run_script(directory)
    assert (process.returncode, process.stdout) == (0, "")


def test_script_sets_a_column_whose_name_is_no_shell_identifier(tmp_path, directory):
    (tmp_path / "samples.csv").write_text("sample,16S run\nS1,it's R1\n")
    job = tmp_path / "job.toml"
    job.write_text('tables = "samples.csv"\ntasks.t = { for = "sample", command = "printenv 16s_run" }')
    run_handoff("reproduce", job, "t/S1", "--directory", directory)
    process = run_script(directory)
    assert (process.returncode, process.stdout) == (0, "it's R1\n")


@pytest.mark.parametrize("task", ["call/S3", "files/ref.fa"])
def test_unknown_task_is_refused(job, directory, task):
    assert f"no task named {task}" in run_handoff("reproduce", job, task, "--directory", directory, exit_code=2).stderr
    assert not directory.exists()


def test_directory_with_files_is_refused(job):
    assert "is not empty" in run_handoff("reproduce", job, "align/S1", "--directory", job.parent, exit_code=2).stderr


def test_inputs_have_the_modes_times_and_links_of_a_sandbox(cluster, tmp_path, directory):
    (tmp_path / "db").mkdir()
    (tmp_path / "db/reads").write_text("ACGT\n")
    (tmp_path / "db/link").symlink_to("reads")
    os.utime(tmp_path / "db", (10**9, 10**9))
    (tmp_path / "script").write_text("#!/bin/sh\nstat -c %Y in/files/db/reads; readlink in/files/db/link; exit 7\n")
    job = tmp_path / "job.toml"
    job.write_text("""
        files = { script = "script", db = "db" }
        tasks.call = { inputs = ["files/*"], command = "in/files/script", retries = 0 }
    """)
    cluster.run("run", job, exit_code=1)
    expected_stdout = cluster.get_json("logs", 1, "call")["last_report"]["exit"]["stdout_tail"]
    output = cluster.get_json("reproduce", job, "call", "--directory", directory, "--compare", 1)
    process = run_script(directory)
    assert (process.returncode, process.stdout, output["inputs"]) == (7, expected_stdout, "identical")


def test_script_restores_the_variables_that_a_wrapper_overrides(tmp_path, directory):
    (tmp_path / "job.toml").write_text("""
        [tasks.t]
        env.REF = "hg 38"
        wrapper = "env -i REF=hg19"
        command = 'echo "$REF" $HANDOFF_CPUS'
    """)
    run_handoff("reproduce", tmp_path / "job.toml", "t", "--directory", directory)
    assert run_script(directory).stdout == "hg 38 1\n"
