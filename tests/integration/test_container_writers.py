"""A container with its own process ids hides no writer that outlives the command."""

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, SURVIVING_CONTAINER, get_exit, make_tasks
from test_exit_codes import AFTER_EXIT


@pytest.mark.parametrize(
    "wrapper",
    [
        SURVIVING_CONTAINER,
        CONTAINER.replace("--proc", "--tmpfs"),
        f'{CONTAINER} --ro-bind "$PWD/.handoff" "$PWD/.handoff"',
    ],
    ids=["surviving", "without-proc", "read-only"],
)
def test_restricted_container_hides_no_failed_writer(start_cluster, results, wrapper):
    writers = {"good": "true", "bad": "sleep 0.2; exit 3", "killed": "sleep 2; kill -KILL $BASHPID"}
    # The FIFO reaches EOF at the command's exit. AFTER_EXIT would need a writable .handoff.
    commands = {name: f"mkfifo f; (cat; echo a; {text}) < f > out/x & exec 3> f" for name, text in writers.items()}
    cluster = start_cluster(worker_count=1, cpus=len(commands))
    cluster.run("run", cluster.write_job(make_tasks(commands, wrapper=wrapper)), "--results", results, exit_code=1)
    assert read_tree(results) == {"good/x": "a\n"}
    assert "exited with code 3" in get_exit(cluster, "bad")["message"]
    assert "killed by signal 9" in get_exit(cluster, "killed")["message"]


def test_wrapper_may_ignore_sigchld(start_cluster, results):
    commands = {"good": "echo a > out/x", "bad": f"(echo a; {AFTER_EXIT}; exit 3) > out/x &"}
    tasks = make_tasks(commands, wrapper=f"{CONTAINER} env --ignore-signal=CHLD")
    cluster = start_cluster(worker_count=1, cpus=len(tasks))
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"good/x": "a\n"}
    assert "exited with code 3" in get_exit(cluster, "bad")["message"]


@pytest.mark.parametrize("wrapper", [CONTAINER, CONTAINER.split()], ids=["string", "list"])
def test_container_of_a_shell_list_waits_for_its_writer(start_cluster, tmp_path, results, wrapper):
    script = f"echo a > out/x; ({AFTER_EXIT}; echo b >> out/x) &"
    commands = {"bash": ["bash", "-c", script], "sh": ["/bin/sh", "-e", "-c", script]}
    (tmp_path / "write.sh").write_text(script)
    commands["file"] = ["bash", str(tmp_path / "write.sh")]
    commands["arguments"] = ["bash", "-c", script.replace("echo b", 'echo "$1"'), "bash", "b"]
    tasks = make_tasks(commands, wrapper=wrapper)
    tasks += make_tasks({"without-bash": ["/bin/sh", "-c", "echo $0 > out/x"]}, wrapper=f"{CONTAINER} env PATH=/absent")
    cluster = start_cluster(worker_count=1, cpus=len(tasks))
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {f"{name}/x": "a\nb\n" for name in commands} | {"without-bash/x": "/bin/sh\n"}


def test_wrapper_that_skips_a_shell_list_fails_the_task(start_cluster, results):
    wrappers = {"string": "source /dev/null", "list": ["true"], "runs": ["nice"], "without-bash": "env PATH=/absent"}
    tasks = [
        {"name": name, "wrapper": wrapper, "command": ["/bin/sh", "-c", "true"], "retries": 0}
        for name, wrapper in wrappers.items()
    ]
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert {name for name, task in cluster.get_tasks(1).items() if task["state"] == "failed"} == {"string", "list"}
    assert "without running the command" in get_exit(cluster, "list")["message"]


@pytest.mark.parametrize("wrapper", ["nice", ["nice", "-n", "1"]], ids=["string", "list"])
def test_shell_among_the_arguments_of_a_tool_is_passed_unchanged(start_cluster, tmp_path, results, wrapper):
    (tmp_path / "names").write_text("a\n")
    (tmp_path / "tool").write_text('#!/bin/sh\necho "$@" > out/x\n')
    (tmp_path / "tool").chmod(0o755)
    commands = {
        "tool": ["sh", "-c", 'echo "$@" > out/x', "tool", "--shell", "bash", "-c", "4"],
        "shell-words": [str(tmp_path / "tool"), "bash", "-euo", "pipefail", "-c", "4"],
        "xargs": ["xargs", "-a", str(tmp_path / "names"), "-I@", "sh", "-c", "echo @ > out/x"],
    }
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(make_tasks(commands, wrapper=wrapper)), "--results", results)
    assert read_tree(results) == {
        "tool/x": "--shell bash -c 4\n",
        "shell-words/x": "bash -euo pipefail -c 4\n",
        "xargs/x": "a\n",
    }


def test_container_waits_for_its_writer_if_the_wrapper_is_a_list(start_cluster, results):
    tasks = make_tasks({"t": f"echo a > out/x; ({AFTER_EXIT}; echo b >> out/x) &"}, wrapper=CONTAINER.split())
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {"t/x": "a\nb\n"}


def test_wrapper_that_joins_its_arguments_runs_a_shell_list(start_cluster, tmp_path, results):
    (tmp_path / "ssh").write_text('#!/bin/sh\nshift; exec sh -c "$*"\n')
    (tmp_path / "ssh").chmod(0o755)
    (tmp_path / "write.sh").write_text("echo a > out/x\n")
    wrappers = {
        "eval": ["bash", "-c", 'eval "$*"', "bash"],
        "ssh-list": [str(tmp_path / "ssh"), "host"],
        "ssh-string": f"{tmp_path}/ssh host",
    }
    command = ["bash", str(tmp_path / "write.sh")]
    tasks = [make_tasks({name: command}, wrapper=wrapper)[0] for name, wrapper in wrappers.items()]
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {f"{name}/x": "a\n" for name in wrappers}
