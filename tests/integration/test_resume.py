"""`run --resume`. Every task appends its name to a file, which shows what ran."""

import json
import shutil

import pytest
from harness import read_tree, run_handoff

JOB = """
tables = ["samples.csv"]
files.reads = "{sample}.txt"

[tasks.align]
for = ["sample"]
inputs = ["files/reads"]
outputs = ["bam"]
command = "LOG; cp in/files/reads out/bam"

[tasks.merge]
for = ["sample"]
inputs = ["align/bam"]
outputs = ["bam", "index"]
results = ["bam", "index"]
command = "LOG; cp in/align/bam out/bam; mkdir out/index; wc -c < out/bam > out/index/size"

[tasks.call]
inputs = ["merge/*"]
outputs = ["calls"]
results = ["calls"]
env = { MODE = "plain" }
command = "LOG; cat in/merge/*/bam in/merge/*/index/size > out/calls"
"""
LOG_COMMAND = "echo $HANDOFF_TASK_NAME >> {}"


class Pipeline:
    def __init__(self, cluster, results):
        self.cluster = cluster
        self.results = results
        self.log_path = cluster.directory / "executions"

    def set_samples(self, **reads):
        (self.cluster.directory / "samples.csv").write_text("sample\n" + "\n".join(reads) + "\n")
        for sample, text in reads.items():
            (self.cluster.directory / f"{sample}.txt").write_text(text)

    def resume(self, job=JOB, *options, exit_code=0):
        """Returns the sorted names of the tasks that ran."""
        self.log_path.write_text("")
        path = self.cluster.write_job(job.replace("LOG", LOG_COMMAND.format(self.log_path)))
        self.stderr = self.cluster.run(
            "run", path, "--results", self.results, "--resume", *options, exit_code=exit_code
        ).stderr
        return sorted(self.log_path.read_text().split())

    def read_calls(self):
        return (self.results / "call/calls").read_text()


@pytest.fixture
def pipeline(cluster, results):
    """A pipeline that has run once."""
    pipeline = Pipeline(cluster, results)
    pipeline.set_samples(a="A", b="BB")
    assert pipeline.resume() == ["align/a", "align/b", "call", "merge/a", "merge/b"]
    assert pipeline.read_calls() == "ABB1\n2\n"
    return pipeline


def test_nothing_runs_when_results_are_current(pipeline):
    before = read_tree(pipeline.results)
    assert pipeline.resume() == []
    assert read_tree(pipeline.results) == before


def test_missing_result_is_recomputed_from_uploaded_results(pipeline):
    (pipeline.results / "call/calls").unlink()
    assert pipeline.resume() == ["call"]
    assert pipeline.read_calls() == "ABB1\n2\n"
    assert "it does not run in this job" in pipeline.cluster.run("explain", "2", "merge/a").stdout


def test_only_added_or_changed_sample_is_aligned(pipeline):
    pipeline.set_samples(a="A", b="BB", c="CCC")
    assert pipeline.resume() == ["align/c", "call", "merge/c"]
    pipeline.set_samples(a="XXXX", b="BB", c="CCC")
    assert pipeline.resume() == ["align/a", "call", "merge/a"]
    assert pipeline.read_calls() == "XXXXBBCCC4\n2\n3\n"
    assert (pipeline.results / "merge/a/index/size").read_text() == "4\n"


def test_changed_command_or_env_outdates_descendants(pipeline):
    assert pipeline.resume(JOB.replace("plain", "strict")) == ["call"]
    assert len(pipeline.resume(JOB.replace("cp in/files/reads", "cat in/files/reads >"))) == 5


@pytest.mark.parametrize("path", ["merge/a/bam", "merge/a/index/size"])
def test_modified_result_is_recomputed(pipeline, path):
    before = read_tree(pipeline.results)
    (pipeline.results / path).write_text("?" * len(before[path]))
    assert pipeline.resume() == ["align/a", "merge/a"]
    assert read_tree(pipeline.results) == before


def test_results_without_manifest_are_not_trusted(pipeline):
    shutil.rmtree(pipeline.results / ".handoff")
    assert pipeline.resume(exit_code=2) == []
    assert "would replace a directory" in pipeline.stderr
    for sample in "ab":
        shutil.rmtree(pipeline.results / f"merge/{sample}/index")
        (pipeline.results / f"merge/{sample}/index").mkdir()
    assert len(pipeline.resume()) == 5


def test_consumer_never_mixes_uploaded_and_recomputed_outputs(cluster, results):
    job = """
    [tasks.split]
    outputs = ["kept", "temporary"]
    results = ["kept"]
    command = "LOG; echo $HANDOFF_JOB_ID | tee out/kept > out/temporary"

    [tasks.join]
    inputs = ["split/*"]
    outputs = ["joined"]
    results = ["joined"]
    command = "LOG; cat in/split/* > out/joined"
    """
    pipeline = Pipeline(cluster, results)
    pipeline.resume(job)
    (results / "join/joined").unlink()
    assert pipeline.resume(job) == ["join", "split"]
    assert read_tree(results) == {"split/kept": "2\n", "join/joined": "2\n2\n"}


SPLIT_JOB = """
tables = ["samples.csv"]

[tasks.split]
outputs = ["seed"]
command = "LOG; echo $HANDOFF_JOB_ID > out/seed"

[tasks.copy]
for = ["sample"]
inputs = ["split/seed"]
outputs = ["seed"]
results = ["seed"]
command = "LOG; cp in/split/seed out/seed"
"""


def test_nondeterministic_ancestor_fails_once_and_then_reruns_descendants(cluster, results):
    pipeline = Pipeline(cluster, results)
    pipeline.set_samples(a="", b="")
    pipeline.resume(SPLIT_JOB)
    (results / "copy/b/seed").unlink()
    assert pipeline.resume(SPLIT_JOB, exit_code=1) == ["split"]
    assert "task split failed: its outputs differ" in pipeline.stderr and "constant_directory=true" in pipeline.stderr
    assert read_tree(results) == {"copy/a/seed": "1\n"}
    for job_id in (3, 4):
        assert pipeline.resume(SPLIT_JOB) == ["copy/a", "copy/b", "split"]
        assert read_tree(results) == {"copy/a/seed": f"{job_id}\n", "copy/b/seed": f"{job_id}\n"}
        (results / "copy/b/seed").unlink()


def test_result_is_outdated_after_another_job_changes_its_ancestor(cluster, results):
    pipeline = Pipeline(cluster, results)
    for sample in "ab":
        pipeline.set_samples(**{sample: ""})
        pipeline.resume(SPLIT_JOB)
    pipeline.set_samples(a="", b="")
    pipeline.resume(SPLIT_JOB)
    assert read_tree(results) == {"copy/a/seed": "3\n", "copy/b/seed": "3\n"}
    assert pipeline.resume(SPLIT_JOB) == []


@pytest.mark.parametrize(
    "job",
    [
        SPLIT_JOB.replace("$HANDOFF_JOB_ID", "constant"),
        SPLIT_JOB.replace("[tasks.split]", '[tasks.split]\nrerun = "equivalent"'),
    ],
    ids=["deterministic", "equivalent"],
)
def test_reproducible_ancestor_keeps_descendants(cluster, results, job):
    pipeline = Pipeline(cluster, results)
    pipeline.set_samples(a="")
    pipeline.resume(job)
    pipeline.set_samples(a="", b="")
    assert pipeline.resume(job) == ["copy/b", "split"]
    assert pipeline.resume(job) == []


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_result_that_reads_a_log_is_recomputed_with_that_log(cluster, results, tmp_path, is_interrupted):
    keys = {"outputs": ["x"], "results": ["x"], "retries": 0}
    report_command = f"test ! -e {tmp_path}/fail; cp in/align/stdout.log out/x"
    job = cluster.write_job(
        [
            {"name": "align", "command": "echo $HANDOFF_JOB_ID; touch out/x", "keep_logs": True, **keys},
            {"name": "report", "command": report_command, "inputs": ["align/stdout.log"], **keys},
        ]
    )
    cluster.run("run", job, "--results", results)
    (results / "align/x").unlink()
    if is_interrupted:
        (tmp_path / "fail").touch()
        cluster.run("run", job, "--results", results, "--resume", exit_code=1)
        (tmp_path / "fail").unlink()
    cluster.run("run", job, "--results", results, "--resume")
    assert read_tree(results)["report/x"] == read_tree(results)["align/stdout.log"] == "2\n"
    assert "0 remain" in cluster.run("run", job, "--results", results, "--resume").stderr


def test_reordered_samples_outdate_only_commands_that_use_the_index(cluster, results):
    job = """
    tables = ["samples.csv"]
    tasks.number = { for = "sample", outputs = "x", results = "x", command = "LOG; echo $HANDOFF_TASK_INDEX > out/x" }
    tasks.name = { for = "sample", outputs = "x", results = "x", command = "LOG; echo $sample > out/x" }
    """
    pipeline = Pipeline(cluster, results)
    pipeline.set_samples(a="", b="", c="")
    pipeline.resume(job)
    pipeline.set_samples(b="", a="", c="")
    assert pipeline.resume(job, exit_code=2) == []
    assert pipeline.resume(job, "--ignore-env=HANDOFF_TASK_INDEX") == ["number/a", "number/b"]
    assert read_tree(results / "number") == {"b/x": "0\n", "a/x": "1\n", "c/x": "2\n"}


def test_results_of_removed_sample_are_reported(pipeline):
    pipeline.set_samples(a="A")
    assert pipeline.resume() == ["call"]
    assert f"2 results of earlier jobs, such as {pipeline.results}/merge/b/bam," in pipeline.stderr


CHECK = """
[tasks.check]
for = ["sample"]
inputs = ["align/bam"]
retries = 0
command = "LOG; grep -qv bad in/align/bam"
"""


def test_task_without_results_runs_until_it_has_succeeded(cluster, results):
    pipeline = Pipeline(cluster, results)
    pipeline.set_samples(a="A", b="bad")
    assert len(pipeline.resume(JOB + CHECK, exit_code=1)) == 7
    assert pipeline.resume(JOB + CHECK, exit_code=1) == ["align/b", "check/b"]
    pipeline.set_samples(a="A", b="B")
    assert pipeline.resume(JOB + CHECK) == ["align/b", "call", "check/b", "merge/b"]
    assert pipeline.resume(JOB + CHECK) == []


def test_task_without_results_sees_the_outputs_that_results_are_made_from(cluster, results):
    job = SPLIT_JOB + '[tasks.check]\ninputs = ["split/seed"]\ncommand = "LOG"'
    pipeline = Pipeline(cluster, results)
    pipeline.set_samples(a="")
    pipeline.resume(job)
    (results / "copy/a/seed").unlink()
    pipeline.resume(job, exit_code=1)
    assert pipeline.resume(job) == ["check", "copy/a", "split"]
    assert pipeline.resume(job) == []


def test_later_failure_revokes_the_success_of_a_task_without_results(cluster, results, tmp_path):
    job = cluster.write_job([{"name": "check", "command": f"test ! -e {tmp_path}/fail", "retries": 0}])
    cluster.run("run", job, "--results", results)
    (tmp_path / "fail").touch()
    cluster.run("run", job, "--results", results, exit_code=1)
    cluster.run("run", job, "--results", results, "--resume", exit_code=1)


def test_dry_run_explains_each_task_and_changes_nothing(pipeline, tmp_path):
    def list_reasons(job, results=pipeline.results):
        path = pipeline.cluster.write_job(job.replace("LOG", LOG_COMMAND.format(pipeline.log_path)))
        arguments = ["run", path, "--results", results, "--resume", "--dry-run"]
        reasons = {
            task["name"]: task["reason"] for task in json.loads(run_handoff(*arguments, "--json").stdout)["tasks"]
        }
        assert all(f"{name}: {reason}\n" in run_handoff(*arguments).stdout for name, reason in reasons.items())
        return reasons

    assert list_reasons(JOB) == {}
    assert len(list_reasons(JOB, tmp_path / "new")) == 5 and not (tmp_path / "new").exists()
    assert list_reasons(JOB.replace("plain", "strict")) == {
        "call": "result call/calls is outdated: env.MODE has changed"
    }
    (pipeline.results / "merge/a/bam").write_text("?")
    pipeline.set_samples(a="A", b="B", c="C")
    before = {path: path.stat().st_mtime_ns for path in pipeline.results.rglob("*")}
    reasons = list_reasons(JOB + CHECK)
    assert before == {path: path.stat().st_mtime_ns for path in pipeline.results.rglob("*")}
    assert reasons["merge/a"] == "result merge/a/bam was modified after its delivery"
    assert reasons["merge/b"] == "result merge/b/bam is outdated: its input align/b/bam is new or changed"
    assert reasons["merge/c"] == "result merge/c/bam is missing"
    assert reasons["align/a"] == "merge/a needs its output align/a/bam, which is not a result"
    assert "has not succeeded" in reasons["check/a"]
    assert sorted(reasons) == pipeline.resume(JOB + CHECK)


def test_results_that_do_not_fit_together_are_uploaded_in_turn(start_cluster, results):
    cluster = start_cluster(worker_arguments=["--disk-limit=8MiB"])
    job = """
    axes.part = 10
    tasks.make = { for = "part", outputs = "x", results = "x", command = "head -c 1M /dev/zero > out/x" }
    tasks.read = { for = "part", inputs = "make/x", outputs = "x", results = "x", command = "echo 1 > out/x" }
    """
    pipeline = Pipeline(cluster, results)
    pipeline.resume(job)
    cluster.run("run", cluster.write_job(job.replace("echo 1", "wc -c < in/make/x")), "--results", results, "--resume")
    assert [path.read_text() for path in results.glob("read/*/x")] == ["1048576\n"] * 10
    assert cluster.get_status(2)["attempt_count"] == 10


def test_current_result_is_counted_although_its_producer_runs(cluster, results):
    producer = {"name": "p", "command": "touch out/result out/temporary", "outputs": ["result", "temporary"]}
    consumer = {"name": "c", "command": "touch out/result", "inputs": ["p/temporary"], "outputs": ["result"]}
    job = cluster.write_job([{**task, "results": ["result"]} for task in (producer, consumer)])
    cluster.run("run", job, "--results", results)
    (results / "c/result").unlink()
    arguments = ("run", job, "--results", results, "--resume")
    assert cluster.get_json(*arguments, "--dry-run")["current_result_count"] == 1
    assert "1 results are current, 0 tasks are kept and 2 remain" in cluster.run(*arguments).stderr
