"""HANDOFF_TASK_INDEX is always set, and an index that has moved is a changed variable."""

import pytest
from harness import read_tree, wait_until

NAME = "HANDOFF_TASK_INDEX"
JOB = """
external = {{}}
hold_on_failure = "1h"
axes.replicate = {replicates}
[tasks.simulate]
for = "replicate"
outputs = "x"
results = {results}
command = "sh {script}{suffix}"
[tasks.sum]
inputs = "simulate[replicate=b]/x"
outputs = "x"
results = "x"
retries = 0
command = "{prefix}cat in/simulate/*/x > out/x"
"""


@pytest.fixture
def write_job(cluster):
    script = cluster.directory / "simulate"
    script.write_text(f'printf "${NAME}" > out/x\n')

    def write(replicates, results='"x"', suffix="", prefix=""):
        text = JOB.format(replicates=list(replicates), results=results, script=script, suffix=suffix, prefix=prefix)
        return cluster.write_job(text)

    return write


@pytest.fixture
def resume(cluster, results):
    return lambda job, *options, **keys: cluster.run("run", job, "--results", results, "--resume", *options, **keys)


def test_installed_script_gets_the_index_and_an_appended_task_moves_none(write_job, resume, results):
    resume(write_job("ab"))
    assert " 1 remain" in resume(write_job("abc")).stderr
    assert read_tree(results) == {"simulate/a/x": "0", "simulate/b/x": "1", "simulate/c/x": "2", "sum/x": "1"}


@pytest.mark.parametrize("delivered", ['"x"', "[]"])
def test_moved_index_needs_one_choice_also_for_descendants(write_job, resume, results, delivered):
    resume(write_job("ab", delivered))
    assert f"has changed in {NAME}" in resume(write_job("acb", delivered), exit_code=2).stderr
    resume(write_job("acb", delivered), "--ignore-env", NAME)
    resume(write_job("acdb", delivered))
    assert read_tree(results)["sum/x"] == "1"
    resume(write_job("acdb", delivered), "--rerun-env", NAME)
    assert read_tree(results)["sum/x"] == "3"
    assert " 0 remain" in resume(write_job("acdb", delivered)).stderr


def test_index_that_the_command_names_needs_no_choice(write_job, resume, results):
    resume(write_job("ab", suffix=f" ${NAME}"))
    resume(write_job("ba", suffix=f" ${NAME}"))
    assert read_tree(results) == {"simulate/a/x": "1", "simulate/b/x": "0", "sum/x": "0"}


def test_result_of_a_kept_input_has_the_index_of_that_input(write_job, resume, results):
    resume(write_job("ab"))
    (results / "sum/x").unlink()
    resume(write_job("ba"), "--ignore-env", NAME)
    resume(write_job("ba"), "--rerun-env", NAME, "--only", "simulate")
    resume(write_job("ba"))
    assert read_tree(results)["sum/x"] == "0"


def test_takeover_compares_the_index(write_job, resume, results):
    resume(write_job("ab", "[]", prefix="false; "), exit_code=1)
    resume(write_job("ba", "[]"), exit_code=2)
    resume(write_job("ba", "[]"), "--rerun-env", NAME)
    assert read_tree(results) == {"sum/x": "0"}


def test_later_collect_records_the_index(cluster, write_job, resume, results):
    cluster.run("submit", write_job("ab"))
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    cluster.run("collect", 1, "--results", results)
    assert NAME in resume(write_job("ba"), exit_code=2).stderr
