"""`--only`, and the names of the changes that make a resume run tasks."""

import json
import shutil

import pytest
from harness import TIMEOUT_SECONDS, read_tree, run_handoff, wait_until

JOB = """
tables = ["samples.csv"]
env.REF = "hg19"
external = {}
tasks.trim = { for = "sample", outputs = "o", command = "echo $reads > out/o" }
tasks.align = { for = "sample", inputs = "trim/o", outputs = "o", results = "o", command = "cp in/trim/o out" }
tasks.call = { inputs = "align/o", outputs = "o", results = "o", command = "cat in/align/*/o > out/o" }
tasks.report = { inputs = "trim/o", outputs = "o", results = "o", command = "echo > out/o" }
tasks.check = { inputs = "call/o", command = "true" }
"""


class Pipeline:
    def __init__(self, directory):
        self.directory = directory
        self.results = directory / "results"
        self.arguments = [directory / "job.toml", "--results", self.results]
        self.write_job(JOB)
        self.write_sheet("sample,reads", "A,a", "B,b")

    def write_job(self, text):
        log_command = f"echo $HANDOFF_TASK_NAME >> {self.directory}/executions"
        (self.directory / "job.toml").write_text(text.replace('command = "', f'command = "{log_command}; '))

    def write_sheet(self, *rows):
        (self.directory / "samples.csv").write_text("\n".join(rows))

    def run_job(self, *options):
        """Returns the sorted names of the tasks that ran."""
        (self.directory / "executions").write_text("")
        self.messages = run_handoff("run", *self.arguments, "--local=1", *options).stderr
        return sorted((self.directory / "executions").read_text().split())

    def list_reasons(self):
        output = run_handoff("run", *self.arguments, "--local=1", "--resume", "--dry-run", "--json").stdout
        return {task["name"]: task["reason"] for task in json.loads(output)["tasks"]}


@pytest.fixture
def pipeline(tmp_path):
    return Pipeline(tmp_path)


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_only_runs_and_delivers_what_the_arrays_need(pipeline, options):
    assert pipeline.run_job("--only=call", *options) == ["align/A", "align/B", "call", "trim/A", "trim/B"]
    assert read_tree(pipeline.results) == {"call/o": "a\nb\n"}
    assert pipeline.run_job("--only=check", "--resume") == ["check"]
    assert pipeline.run_job("--only=report", *options) == ["report", "trim/A", "trim/B"]
    assert pipeline.run_job("--resume") == ["align/A", "align/B", "trim/A", "trim/B"]


def test_archived_results_are_remade_only_for_a_task_that_reads_them(pipeline):
    pipeline.run_job()
    shutil.rmtree(pipeline.results / "align/A")
    assert pipeline.run_job("--resume", "--only=call", "--only=report") == []
    assert "not part of this job" not in pipeline.messages
    pipeline.write_sheet("sample,reads", "A,a", "B,b", "C,c")
    assert pipeline.run_job("--resume", "--only=call") == ["align/A", "align/C", "call", "trim/A", "trim/C"]
    assert read_tree(pipeline.results) == {"align/B/o": "b\n", "call/o": "a\nb\nc\n", "report/o": "\n"}


def test_result_that_only_left_outdated_is_neither_used_nor_kept(pipeline):
    pipeline.run_job()
    pipeline.write_sheet("sample,reads", "A,new", "B,b")
    pipeline.run_job("--resume", "--only=call")
    assert read_tree(pipeline.results)["call/o"] == "new\nb\n"
    assert pipeline.run_job("--resume") == ["align/A", "check", "report", "trim/A", "trim/B"]
    assert read_tree(pipeline.results)["align/A/o"] == "new\n"


def test_later_command_uploads_the_kept_results_of_other_arrays(pipeline, start_cluster):
    pipeline.run_job("--only=align")
    cluster = start_cluster(worker_count=0)
    run = cluster.spawn("run", "run", *pipeline.arguments, "--resume", "--only=call")
    wait_until(lambda: "submitted job" in cluster.read_log("run"))
    run.terminate()
    run.wait(TIMEOUT_SECONDS)
    cluster.start_worker()
    assert "attaching" in cluster.run("run", *pipeline.arguments, "--resume", "--only=call").stderr
    assert read_tree(pipeline.results)["call/o"] == "a\nb\n"
    assert cluster.get_status(1)["attempt_count"] == 1


def test_validate_shows_the_selection(pipeline):
    job = json.loads(run_handoff("validate", pipeline.arguments[0], "--only=report", "--json").stdout)
    assert [array["name"] for array in job["arrays"]] == ["trim", "report"]
    assert (job["task_count"], job["result_count"], job["file_count"]) == (3, 1, 0)


@pytest.mark.parametrize(("name", "cause"), [("cal", 'did you mean "call"'), ("trim", '"trim" has no results')])
def test_only_refuses_array_that_delivers_nothing(pipeline, name, cause):
    assert cause in run_handoff("run", *pipeline.arguments, "--only=call", f"--only={name}", exit_code=2).stderr


def test_new_column_of_empty_cells_is_named_and_can_be_left_out(pipeline):
    pipeline.run_job()
    pipeline.write_sheet("sample,reads,Note", "A,a,", "B,b,")
    reasons = pipeline.list_reasons()
    assert reasons["trim/A"].startswith("column note is new, and ")
    assert reasons["align/A"] == "result align/A/o is outdated: column note is new"
    pipeline.write_job(JOB.replace('for = "sample",', 'for = "sample", columns = ["reads"],'))
    assert pipeline.run_job("--resume") == []


def test_changed_column_and_variable_are_named(pipeline):
    pipeline.run_job()
    pipeline.write_sheet("reads,sample", "new,A", "b,B")
    assert pipeline.list_reasons()["align/A"].endswith(": column reads has changed")
    pipeline.run_job("--resume")
    assert "column reads has changed for 2 tasks" in pipeline.messages
    pipeline.write_job(JOB.replace("env.REF", "env.BUILD"))
    assert pipeline.list_reasons()["check"].endswith(": env.BUILD is new, env.REF was removed")
    pipeline.write_job(JOB.replace("cp in", "cp -- in"))
    assert pipeline.list_reasons()["align/A"].endswith(": the command or wrapper has changed")
    # A job that delivers nothing is not what the results are compared with.
    pipeline.write_job(JOB.replace("hg19", "hg38").replace("echo $reads", "false"))
    run_handoff("run", *pipeline.arguments, "--local=1", "--resume", exit_code=1)
    assert pipeline.list_reasons()["align/A"].endswith(": env.REF has changed")


def make_split_job(split_command, rerun):
    consumer = '{ inputs = "split/o", outputs = "o", results = "o", command = "cp in/split/o out" }'
    return f"""
        external = {{}}
        tasks.split = {{ outputs = "o", rerun = "{rerun}", command = "{split_command} > out/o" }}
        tasks.train = {consumer}
        tasks.test = {consumer}
    """


@pytest.mark.parametrize(("split_command", "rerun"), [("date +%s%N", "equivalent"), ("echo 1", "consistent")])
def test_only_reruns_an_ancestor_that_leaves_other_results_current(pipeline, split_command, rerun):
    pipeline.write_job(make_split_job(split_command, rerun))
    pipeline.run_job("--only=train")
    assert pipeline.run_job("--resume", "--only=test") == ["split", "test"]
    assert "warning" not in pipeline.messages
    assert pipeline.run_job("--resume") == []


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_only_does_not_mix_runs_of_a_random_ancestor(pipeline, options):
    pipeline.write_job(make_split_job("date +%s%N", "consistent"))
    pipeline.run_job("--only=train")
    delivered = read_tree(pipeline.results)
    command = ["run", *pipeline.arguments, "--local=1", "--only=test", *options]
    assert "its outputs differ" in run_handoff(*command, exit_code=1).stderr
    assert read_tree(pipeline.results) == delivered
    # The failed job has shown that split varies, so train is known to be outdated by any later run of it.
    assert "Add --only=train " in run_handoff(*command, exit_code=2).stderr
    assert pipeline.run_job("--resume", "--only=test", "--only=train") == ["split", "test", "train"]
    assert len(set(read_tree(pipeline.results).values())) == 1


@pytest.mark.parametrize("rerun", ["consistent", "equivalent"])
def test_submit_with_only_keeps_other_results_current_without_a_warning(cluster, pipeline, rerun):
    def submit_job(array, exit_code=0):
        process = cluster.run("submit", *pipeline.arguments, "--resume", "--only", array)
        cluster.run("collect", process.stdout.strip(), "--results", pipeline.results, exit_code=exit_code)
        return process.stderr

    pipeline.write_job(make_split_job("date +%s%N", rerun))
    assert "warning" not in submit_job("train")
    assert "warning" not in submit_job("test", exit_code=int(rerun == "consistent"))
    assert cluster.run("run", *pipeline.arguments, "--resume", "--only=train", "--dry-run").stdout == ""
    (pipeline.results / "train/o").unlink()
    assert "warning" not in submit_job("test")


def test_detached_job_with_only_does_not_mix_runs_of_a_random_ancestor(cluster, pipeline):
    pipeline.write_job(make_split_job("date +%s%N", "consistent"))
    cluster.run("run", *pipeline.arguments, "--only=train")
    job_id = cluster.run("submit", *pipeline.arguments, "--resume", "--only=test").stdout.strip()
    cluster.run("collect", job_id, "--results", pipeline.results, exit_code=1)
    assert list(read_tree(pipeline.results)) == ["train/o"]
    (pipeline.results / "train/o").unlink()
    cluster.run("run", *pipeline.arguments, "--resume", "--only=test")
