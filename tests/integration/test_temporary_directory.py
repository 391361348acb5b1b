"""TMPDIR in Java, under wrappers and in containers. test_worker_resources.py has the plain case."""

import shlex
import sys
from pathlib import Path

import pytest
from harness import read_tree, wait_until

LONG_WORKER_NAME = "w" * 100
# Has the system's programs, a /tmp of its own and the caller's environment.
CONTAINER = (
    "bwrap --ro-bind /usr /usr --ro-bind /etc /etc --symlink usr/bin /bin --symlink usr/lib /lib "
    "--symlink usr/lib64 /lib64 --dev /dev --proc /proc --unshare-pid --tmpfs /tmp"
)
BIND = '--bind "$PWD" "$PWD"'
MANAGER_ARGUMENTS = [sys.executable, "-c", "import multiprocessing; multiprocessing.Manager(); open('out/x', 'w')"]
PRINT_JAVA_DIRECTORY = "java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.io.tmpdir = //p'"


def make_task(name, command, **keys):
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], "retries": 0, **keys}


@pytest.fixture
def run_tasks(start_cluster, results):
    """Runs tasks on a worker with a long path, and returns the text of each task's result."""

    def run(*tasks, worker_name=LONG_WORKER_NAME):
        cluster = start_cluster(worker_count=0)
        cluster.start_worker(name=worker_name)
        cluster.run("run", cluster.write_job(list(tasks)), "--results", results)
        return {path.removesuffix("/x"): text.strip() for path, text in read_tree(results).items()}

    return run


def test_container_that_a_command_starts_has_the_directory_with_the_working_directory(run_tasks, tmp_path):
    # Like Apptainer by default, the script's container also has the worker's entries of /tmp.
    script = tmp_path / "run-tool"
    script.write_text(f'link=${{TMPDIR::23}}; {CONTAINER} --symlink "$(readlink $link)" $link {BIND} "$@"')
    plain_script = tmp_path / "run-isolated-tool"
    plain_script.write_text(f'{CONTAINER} {BIND} "$@"')
    outputs = run_tasks(
        make_task("direct", f'test -e "$({CONTAINER} {BIND} mktemp)"; touch out/x'),
        make_task("script", f'test -e "$(bash {script} mktemp)"; touch out/x'),
        make_task("constant", f'test -e "$(bash {plain_script} mktemp)"; touch out/x', constant_directory=True),
    )
    assert len(outputs) == 3


def test_socket_fits_under_a_wrapper(run_tasks):
    command = f'{shlex.join(MANAGER_ARGUMENTS)}; [[ $(realpath "$TMPDIR") == "$(pwd -P)"/.tmp* ]]'
    outputs = run_tasks(
        make_task("string", command, wrapper=["env"]),
        make_task("list", MANAGER_ARGUMENTS, wrapper=["env"]),
        make_task("container", command, wrapper=f"{CONTAINER} {BIND}"),
        make_task("other-path", command, wrapper=f'{CONTAINER} --bind "$PWD" /work --chdir /work'),
    )
    assert len(outputs) == 4


def test_list_command_in_a_container_has_the_directory(run_tasks):
    task = make_task("t", ["sh", "-ec", "mktemp > out/x"], wrapper=f"{CONTAINER} {BIND}")
    assert "/work/.tmp" in run_tasks(task)["t"]


@pytest.mark.parametrize("worker_name", [LONG_WORKER_NAME, "a b"], ids=["long-path", "path-with-space"])
def test_java_uses_the_directory_unless_the_user_names_another(run_tasks, worker_name):
    command = f'[ "$({PRINT_JAVA_DIRECTORY})" = "$TMPDIR" ]; echo "$TMPDIR" > out/x'
    outputs = run_tasks(
        make_task("plain", command),
        make_task("own-directory", command, env={"TMPDIR": "/var/tmp"}),
        make_task("container", command, wrapper=f"{CONTAINER} {BIND}"),
        make_task("remapped", command, wrapper=f'{CONTAINER} --bind "$TMPDIR" /tmp --setenv TMPDIR /tmp {BIND}'),
        make_task("own-option", f"{PRINT_JAVA_DIRECTORY} > out/x", env={"JAVA_TOOL_OPTIONS": "-Djava.io.tmpdir=/var"}),
        worker_name=worker_name,
    )
    assert (outputs["own-directory"], outputs["remapped"], outputs["own-option"]) == ("/var/tmp", "/tmp", "/var")


def test_cancel_deletes_the_temporary_files_of_java(start_cluster, tmp_path):
    command = f'realpath "$({PRINT_JAVA_DIRECTORY})" > {tmp_path}/new; mv {tmp_path}/{{new,path}}; sleep 600'
    cluster = start_cluster(worker_count=1)
    cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "path").exists)
    directory = Path((tmp_path / "path").read_text().strip())
    assert directory.is_relative_to(cluster.directory)
    cluster.run("cancel", 1)
    wait_until(lambda: not directory.exists())
