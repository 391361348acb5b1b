"""A wrapper runs the reaper, which runs the command with the task's variables and reports how it has ended."""

import json
import signal
import sys

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, get_exit, make_tasks
from test_capturing_wrappers import CAPTURING_WRAPPER, EXIT_PIPE_WRAPPER, run_tasks
from test_exit_codes import AFTER_EXIT

PRINT_VARIABLES = [sys.executable, "-c", "import json, os; json.dump(dict(os.environ), open('out/x', 'w'))"]


def write_script(path, text, first_line="#!/bin/bash\n"):
    path.write_text(first_line + text)
    path.chmod(0o755)
    return str(path)


def run_with_variables(start_cluster, results, wrapper):
    """Returns the variables that a command has under `wrapper`."""
    cluster = start_cluster(worker_count=1)
    (cluster.directory / "samples.csv").write_text('sample,note\nS1,"a, $b"\n')
    job = f"""
        tables = ["samples.csv"]
        [tasks.t]
        for = ["sample"]
        env = {{ REF = "hg38", EMPTY = "", JAVA_TOOL_OPTIONS = "-Xmx1g", LD_LIBRARY_PATH = "/task" }}
        wrapper = {json.dumps(wrapper)}
        command = {json.dumps(PRINT_VARIABLES)}
        outputs = ["x"]
        results = ["x"]
    """
    cluster.run("run", cluster.write_job(job), "--results", results)
    return json.loads((results / "t/S1/x").read_text())


def test_variables_that_an_image_overrides_are_restored(start_cluster, results):
    task_variables = {"REF": "hg38", "EMPTY": "", "sample": "S1", "note": "a, $b", "HANDOFF_CPUS": "1"}
    image_variables = {"PATH": "/image", "LD_LIBRARY_PATH": "/lib", "TMPDIR": "/var", "CUDA_VISIBLE_DEVICES": "0"}
    image_variables["OTHER"] = "image"
    assignments = dict.fromkeys(task_variables, "image") | image_variables | {"JAVA_TOOL_OPTIONS": "-Dimage=1"}
    variables = run_with_variables(start_cluster, results, ["env", *map("=".join, assignments.items())])
    assert variables.items() >= (task_variables | image_variables).items()
    assert variables["JAVA_TOOL_OPTIONS"] == "-Dimage=1 -Djava.io.tmpdir=/var -Xmx1g"


def test_wrapper_may_add_to_the_java_options(start_cluster, results):
    variables = run_with_variables(start_cluster, results, 'JAVA_TOOL_OPTIONS="-Da=1 $JAVA_TOOL_OPTIONS -Xmx2g"')
    assert variables["JAVA_TOOL_OPTIONS"] == f"-Da=1 -Djava.io.tmpdir={variables['TMPDIR']} -Xmx1g -Xmx2g"


def test_container_without_variables_gets_those_of_the_task(start_cluster, results):
    wrapper = "bwrap --clearenv --ro-bind / / --tmpfs /tmp --bind . /mnt --chdir /mnt"
    variables = run_with_variables(start_cluster, results, wrapper)
    assert variables.items() >= {"REF": "hg38", "sample": "S1", "HANDOFF_WORKER": "worker-0"}.items()
    assert variables["HANDOFF_INPUTS"] == "/mnt/.handoff/inputs.tsv"
    assert variables["JAVA_TOOL_OPTIONS"] == f"-Djava.io.tmpdir={variables['TMPDIR']} -Xmx1g"
    assert "PATH" not in variables


@pytest.mark.parametrize("wrapper", [CONTAINER, CAPTURING_WRAPPER], ids=["container", "capturing"])
def test_writer_of_a_list_without_a_shell_is_awaited_and_checked(start_cluster, tmp_path, results, wrapper):
    script = write_script(tmp_path / "write", f"echo a > out/x; ({AFTER_EXIT}; echo b; exit $1) >> out/x &")
    tasks = make_tasks({"good": [script, "0"], "bad": [script, "3"]}, wrapper=wrapper)
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    assert read_tree(results) == {"good/x": "a\nb\n"}
    assert "exited with code 3" in get_exit(cluster, "bad")["message"]


def test_task_fails_without_a_report_of_success(start_cluster, results):
    cases = {
        "skipped": ("source /dev/null", ["true"], "exited with code 0 without running the command"),
        "not-executable": ("chmod -x .handoff/reaper;", "true", "code 126 without running"),
        "other-directory": ("env --chdir /", "true", "in the task's working directory"),
        "killed-reaper": (["sh", "-c", '"$@"; true', "sh"], "kill -KILL $PPID", "before the command and its"),
        "missing-program": ("env", ["absent"], "cannot execute absent in the wrapper: No such file"),
    }
    tasks = [
        {"name": name, "wrapper": wrapper, "command": command, "retries": 0}
        for name, (wrapper, command, _) in cases.items()
    ]
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    assert {task["state"] for task in cluster.get_tasks(1).values()} == {"failed"}
    for name, (_, _, expected_text) in cases.items():
        assert expected_text in get_exit(cluster, name)["message"], name


def test_status_is_that_of_the_command_unless_the_wrapper_has_its_own(start_cluster, results):
    def make_task(name, script, command):
        return make_tasks({name: f"touch out/x; {command}"}, wrapper=["sh", "-c", script, "sh"])[0]

    tasks = [
        make_task("dropped-code", '"$@"; true', "exit 3"),
        make_task("signal", '"$@"', "kill -SEGV $$"),
        make_task("own-code", '"$@"; exit 4', "true"),
        make_task("timeout", 'timeout --foreground 0.2 "$@"', "exec sleep 600"),
    ]
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    exits = {task["name"]: get_exit(cluster, task["name"]) for task in tasks}
    assert {name: (attempt_exit["exit_code"], attempt_exit["signal"]) for name, attempt_exit in exits.items()} == {
        "dropped-code": (3, 0),
        "signal": (0, signal.SIGSEGV),
        "own-code": (4, 0),
        "timeout": (124, 0),
    }


def test_wrappers_that_treat_their_arguments_as_the_command_work(start_cluster, tmp_path, results):
    joining_wrapper = [write_script(tmp_path / "join", 'eval "$*"')]
    script = write_script(tmp_path / "write", "echo a > out/x", first_line="")
    handler = "trap 'sleep 0.2; echo a > out/x; exit 0' TERM; touch started; while :; do sleep 0.1; done"
    signaling_script = '"$@" & until [ -e started ]; do sleep 0.02; done; kill $!; wait $!'
    cases = {
        "joined-list": (joining_wrapper, ["bash", script]),
        "joined-string": (joining_wrapper, "word='a  '; echo $word > out/x"),
        "no-interpreter-line": ("env", [script]),
        "preamble": ("cd out &&", "echo a > x"),
        "preamble-with-comment": ("# Changes the directory.\ncd out; : '#';", "echo a > x"),
        "appended-argument": (["sh", "-c", '"$@" a', "sh"], ["sh", "-c", "echo $0 > out/x"]),
        "repeated": (["sh", "-c", '"$@" || "$@"', "sh"], "[ -e second ] || { touch second; exit 3; }; echo a > out/x"),
        "signal-handler": ([*EXIT_PIPE_WRAPPER, "sh", "-c", signaling_script, "sh"], handler),
        "timeout-handler": ([*EXIT_PIPE_WRAPPER, "timeout", "--preserve-status", "2"], handler),
    }
    tasks = [make_tasks({name: command}, wrapper=wrapper)[0] for name, (wrapper, command) in cases.items()]
    run_tasks(start_cluster, results, tasks, exit_code=0)
    assert read_tree(results) == {f"{name}/x": "a\n" for name in cases}


def test_process_substitution_of_the_wrapper_gets_the_end_of_its_input(start_cluster, results):
    wrappers = {
        "preamble": "exec > >(cat > out/x);",
        "other-descriptor": "exec 7> >(cat > out/x); exec >&7;",
        "failing": "exec > >(cat > out/x; exit 3);",
    }
    tasks = [
        make_tasks({name: "echo a"}, wrapper=wrapper, background_timeout="20s")[0] for name, wrapper in wrappers.items()
    ]
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    assert read_tree(results) == {"preamble/x": "a\n", "other-descriptor/x": "a\n"}
    assert "exited with code 3" in get_exit(cluster, "failing")["message"]
