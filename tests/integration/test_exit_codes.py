"""A missing exit code is a failure, and so is the error of a process that outlives its command."""

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, get_exit, make_tasks, write_job_with_overlays

# Blocks until the worker has certainly seen the command's exit.
AFTER_EXIT = "until [ -s $(dirname $HANDOFF_INPUTS)/background ]; do sleep 0.1; done"


def start_worker_with_variables(start_cluster, *assignments):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", *assignments]
    cluster.start_worker(cpus=4)
    return cluster


def test_failed_process_that_outlives_the_command_fails_the_attempt(start_cluster, results):
    commands = {
        "closed-output": f"echo a > out/x; ({AFTER_EXIT}; sleep 2; false; echo b >> out/x) &",
        "terminated": f"(echo a; {AFTER_EXIT}; sleep 2; kill -TERM $BASHPID; echo b) > out/x &",
        "code-143": f"(echo a; {AFTER_EXIT}; sleep 2; exit 143) > out/x &",
    }
    cluster = start_cluster(worker_count=1, cpus=2 * len(commands))
    cluster.run("run", write_job_with_overlays(cluster, commands), "--results", results, exit_code=1)
    assert read_tree(results) == {}
    for name in commands:
        assert "may be incomplete" in get_exit(cluster, name)["message"], name


def test_process_that_the_command_has_ended_does_not_fail_it(start_cluster, results):
    started = "until [ -e started ]; do sleep 0.02; done"
    commands = {
        "killed": f"(touch started; exec sleep 600) >> out/x & {started}; kill $!",
        "guarded-grep": "exec 2> >(grep ERROR >&2 || true); sleep 1 &",
    }
    commands = {name: f"echo a > out/x; {command}" for name, command in commands.items()}
    cluster = start_cluster(worker_count=1, cpus=len(commands))
    cluster.run("run", cluster.write_job(make_tasks(commands)), "--results", results)
    assert read_tree(results) == {f"{name}/x": "a\n" for name in commands}


@pytest.mark.parametrize(
    ("command", "expected_exit_code"), [("sleep 2; exit 3", 3), ("kill $PPID; exit 3", 3)], ids=["TMOUT", "signal"]
)
def test_container_does_not_hide_a_failure(start_cluster, results, command, expected_exit_code):
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks({"t": f"echo a > out/x; {command}"}, wrapper=f"env TMOUT=1 {CONTAINER}")
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert get_exit(cluster, "t")["exit_code"] == expected_exit_code


def test_tmout_of_the_worker_does_not_end_a_read_loop(start_cluster, results):
    cluster = start_worker_with_variables(start_cluster, "TMOUT=1")
    command = "while read -r line; do echo $line; done < <(echo a; sleep 2; echo b) > out/x"
    cluster.run("run", cluster.write_job(make_tasks({"t": command})), "--results", results)
    assert read_tree(results) == {"t/x": "a\nb\n"}


def test_exported_shellopts_changes_no_exit_code_in_a_container(start_cluster, results):
    cluster = start_worker_with_variables(start_cluster, "SHELLOPTS=errexit:nounset:pipefail")
    tasks = make_tasks({"late": "echo a > >(sleep 3; cat > out/x)", "failed": "exit 3"}, wrapper=CONTAINER)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"late/x": "a\n"}
    assert get_exit(cluster, "failed")["exit_code"] == 3
