"""`--only` and `reproduce` rerun an ancestor of results that they leave in place."""

import pytest
from harness import read_tree, run_handoff

LOG_JOB = """
tasks.align = { outputs = "o", keep_logs = true, command = "echo reads > out/o; date +%s%N >&2" }
tasks.call = { inputs = "align/o", outputs = "o", results = "o", command = "date +%s%N > out/o" }
tasks.phase = { inputs = ["align/o", "call/o"], outputs = "o", results = "o", command = "touch out/o" }
tasks.coverage = { inputs = "align/o", outputs = "o", results = "o", command = "cp in/align/o out" }
tasks.qc = { inputs = "align/stderr.log", outputs = "o", results = "o", command = "cp in/align/stderr.log out/o" }
"""
SPLIT_JOB = """
tasks.split = { outputs = "o", command = "date +%s%N > out/o" }
tasks.train = { inputs = "split/o", outputs = "o", results = "o", command = "cp in/split/o out" }
tasks.test = { inputs = "split/o", outputs = "o", results = "o", command = "cp in/split/o out" }
"""


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_only_protects_a_log_only_if_a_result_descends_from_it(cluster, results, options):
    command = ["run", cluster.write_job(LOG_JOB), "--results", results]
    cluster.run(*command, "--only=call", "--only=qc")
    assert "--only=qc" in cluster.run(*command, "--only=coverage", *options, exit_code=2).stderr
    (results / "qc/o").unlink()
    delivered = read_tree(results)
    cluster.run(*command, "--only=coverage", *options)
    assert read_tree(results) == delivered | {"coverage/o": "reads\n"}


def test_reproduce_copies_a_result_that_does_not_descend_from_a_log(cluster, results, tmp_path):
    job = cluster.write_job(LOG_JOB)
    cluster.run("run", job, "--results", results)
    output = cluster.get_json("reproduce", job, "phase", "--directory", tmp_path / "debug", "--results", results)
    assert read_tree(tmp_path / "debug/work/in")["call/o"] == read_tree(results)["call/o"]
    assert output["recomputed_task_count"] == 1


def test_only_protects_a_result_after_a_variable_has_changed(results, tmp_path, monkeypatch):
    (tmp_path / "job.toml").write_text(SPLIT_JOB)
    command = ["run", tmp_path / "job.toml", "--results", results, "--local=1", "--resume"]
    monkeypatch.setenv("EDITOR", "vi")
    run_handoff(*command, "--only=train")
    monkeypatch.setenv("EDITOR", "nano")
    assert "its outputs differ" in run_handoff(*command, "--only=test", exit_code=1).stderr
    assert list(read_tree(results)) == ["train/o"]
    run_handoff(*command, "--only=test", "--rerun-env=EDITOR")
