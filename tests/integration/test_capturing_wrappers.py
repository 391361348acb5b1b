"""A wrapper that reads the command's streams until EOF, as `conda run` does, hides no background process."""

import sys

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, STARTED, get_exit, make_tasks
from test_exit_codes import AFTER_EXIT

CAPTURING_WRAPPER = [
    sys.executable,
    "-c",
    "import subprocess, sys; result = subprocess.run(sys.argv[1:], capture_output=True); "
    "sys.stdout.buffer.write(result.stdout); sys.stderr.buffer.write(result.stderr); sys.exit(result.returncode)",
]
# Like `micromamba run`, it waits for EOF on a further descriptor.
EXIT_PIPE_WRAPPER = [
    sys.executable,
    "-c",
    "import os, subprocess, sys; reader, writer = os.pipe(); "
    "child = subprocess.Popen(sys.argv[1:], pass_fds=[writer]); "
    "os.close(writer); os.read(reader, 1); sys.exit(child.wait())",
]
MONITOR = f"(touch started; while true; do date >&2; sleep 1; done) & {STARTED}"
KILLED_WRITER = f"(echo a; touch started; {AFTER_EXIT}; kill -KILL $BASHPID) > out/x & {STARTED}"


def run_tasks(start_cluster, results, tasks, exit_code):
    cluster = start_cluster(worker_count=1, cpus=len(tasks))
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=exit_code)
    return cluster


@pytest.mark.parametrize(
    "wrapper", [CAPTURING_WRAPPER, EXIT_PIPE_WRAPPER, CONTAINER], ids=["capturing", "exit-pipe", "container"]
)
def test_failed_writer_fails_the_task(start_cluster, results, wrapper):
    commands = {
        "failed": f"echo a > >(cat > out/x; {AFTER_EXIT}; exit 3)",
        "killed": KILLED_WRITER,
        "good": f"(echo a; {AFTER_EXIT}; echo b) > out/x &",
        "killed-by-command": f"(echo a; touch started; exec sleep 600) > out/x & {STARTED}; kill -KILL $!",
    }
    cluster = run_tasks(start_cluster, results, make_tasks(commands, wrapper=wrapper), exit_code=1)
    assert read_tree(results) == {"good/x": "a\nb\n", "killed-by-command/x": "a\n"}
    assert "exited with code 3" in get_exit(cluster, "failed")["message"]
    assert "killed by signal 9" in get_exit(cluster, "killed")["message"]


def test_monitor_is_killed(start_cluster, results):
    command = f"echo a > out/x; {MONITOR}"
    tasks = make_tasks({"kill": command}, wrapper=CAPTURING_WRAPPER, background="kill")
    tasks += make_tasks({"failed": f"{command}; exit 7"}, wrapper=EXIT_PIPE_WRAPPER)
    tasks += make_tasks({"timeout": command}, wrapper=CAPTURING_WRAPPER, background_timeout="1s")
    tasks += make_tasks({"no-outputs": MONITOR}, wrapper=CAPTURING_WRAPPER, background="kill", outputs=[], results=[])
    tasks += make_tasks(
        {"dropped-code": command}, wrapper=["bash", "-c", '"$@" 2>&1 | cat', "bash"], background_timeout="1s"
    )
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    assert read_tree(results) == {"kill/x": "a\n"}
    failed_names = {name for name, task in cluster.get_tasks(1).items() if task["state"] == "failed"}
    assert failed_names == {"failed", "timeout", "dropped-code"}
    assert get_exit(cluster, "failed")["exit_code"] == 7
    assert "background_timeout=1s expired" in get_exit(cluster, "timeout")["message"]


def test_processes_of_the_wrapper_are_neither_awaited_nor_killed(start_cluster, results):
    # The reader starts after the command, and ends only at EOF.
    wrapper = ["bash", "-c", f'"$@" | {{ {STARTED}; cat; echo end; }} > out/x', "bash"]
    command = f"touch started; echo a; ({AFTER_EXIT}; echo b) &"
    tasks = make_tasks({"wait": command}, wrapper=wrapper)
    tasks += make_tasks({"kill": f"echo a; {MONITOR}"}, wrapper=wrapper, background="kill")
    run_tasks(start_cluster, results, tasks, exit_code=0)
    assert read_tree(results) == {"wait/x": "a\nb\nend\n", "kill/x": "a\nend\n"}


@pytest.mark.parametrize("wrapper", [CAPTURING_WRAPPER, EXIT_PIPE_WRAPPER], ids=["capturing", "exit-pipe"])
def test_wrapper_gets_the_resource_usage_of_the_command(start_cluster, results, wrapper):
    measuring_program = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=open('out/x', 'w'))"
    )
    size_kib = 400_000
    command = f"{sys.executable} -c 'bytearray([1]) * {size_kib * 1024}'"
    tasks = make_tasks({"measured": command}, wrapper=[sys.executable, "-c", measuring_program, *wrapper])
    run_tasks(start_cluster, results, tasks, exit_code=0)
    assert int(read_tree(results)["measured/x"]) >= size_kib


@pytest.mark.parametrize("background", ["wait", "kill"])
def test_wrapper_gets_the_resource_usage_of_a_command_that_leaves_a_process(start_cluster, results, background):
    measuring_program = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=open('out/x', 'w'))"
    )
    size_kib = 200_000
    helper = AFTER_EXIT if background == "wait" else "sleep 600"
    command = f"{sys.executable} -c 'bytearray([1]) * {size_kib * 1024}'; ({helper}) &"
    wrapper = [sys.executable, "-c", measuring_program, *EXIT_PIPE_WRAPPER]
    run_tasks(start_cluster, results, make_tasks({"t": command}, wrapper=wrapper, background=background), exit_code=0)
    assert int(read_tree(results)["t/x"]) >= size_kib
