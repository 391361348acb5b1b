"""The job in which `handoff reproduce` recomputes inputs."""

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

SPLIT_JOB = """
tasks.split = { outputs = ["train", "test"], command = 'SOURCE | tee out/train > out/test' }
tasks.train = { inputs = "split/train", outputs = "o", results = "o", command = "cp in/split/train out/o" }
tasks.evaluate = { inputs = ["train/o", "split/test"], outputs = "o", results = "o", command = "touch out/o" }
"""
REPORT_JOB = """
axes.sample = 4
tasks.report = { optional_inputs = ["qc/o"], outputs = "o", results = "o", command = "touch out/o" }

[tasks.qc]
for = "sample"
outputs = "o"
retries = 0
max_concurrent = 1
command = '''COMMAND; echo $sample > out/o'''
"""


@pytest.mark.parametrize(("source", "task_count"), [("date +%s%N", 2), ("echo 1", 1)])
def test_inputs_descend_from_one_run_of_their_ancestor(cluster, results, tmp_path, source, task_count):
    job = cluster.write_job(SPLIT_JOB.replace("SOURCE", source))
    cluster.run("run", job, "--results", results)
    output = cluster.get_json("reproduce", job, "evaluate", "--directory", tmp_path / "debug", "--results", results)
    inputs = read_tree(tmp_path / "debug/work/in")
    assert inputs["train/o"] == inputs["split/test"]
    assert output["recomputed_task_count"] == task_count


@pytest.mark.parametrize("key", ["max_failed_tasks = 1", 'hold_on_failure = "1h"'])
def test_failed_optional_input_neither_stops_nor_holds_the_job(cluster, tmp_path, key):
    job = cluster.write_job(key + REPORT_JOB.replace("COMMAND", "[ $sample != 0 ]"))
    cluster.run("reproduce", job, "report", "--directory", tmp_path / "debug")
    assert sorted(read_tree(tmp_path / "debug/work/in")) == ["qc/1/o", "qc/2/o", "qc/3/o"]
    assert cluster.get_status(1)["state"] == "failed"


def test_cancelled_job_leaves_out_no_optional_input(cluster, tmp_path):
    job = cluster.write_job(REPORT_JOB.replace("COMMAND", make_wait_command(tmp_path / "released")))
    process = cluster.spawn("reproduce", "reproduce", job, "report", "--directory", tmp_path / "debug")
    wait_until(lambda: "submitted job 1" in cluster.read_log("reproduce"))
    cluster.run("cancel", 1)
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert not (tmp_path / "debug/run").exists()
