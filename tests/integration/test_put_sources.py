"""`handoff put` copies at once, and the attempt fails if its source is written to afterwards."""

import sys

from harness import read_tree
from test_background_processes import CONTAINER, STARTED, SUFFIXES, get_exit, make_tasks, write_job_with_overlays

AFTER_PUT = "touch started; until [ -e stored ]; do sleep 0.02; done"
# LeakSanitizer aborts in a process that /proc lists under another id.
HOST_PROC_CONTAINER = CONTAINER.replace(" --proc /proc", "") + ' env ASAN_OPTIONS="${ASAN_OPTIONS:-}:detect_leaks=0"'


def run_in_each_sandbox(start_cluster, results, /, commands, exit_code, **keys):
    cluster = start_cluster(worker_count=1, cpus=8)
    container_commands = {f"{name}-container": command for name, command in commands.items()}
    container_tasks = make_tasks(container_commands, wrapper=HOST_PROC_CONTAINER, **keys)
    job = write_job_with_overlays(cluster, commands, *container_tasks, **keys)
    cluster.run("run", job, "--results", results, exit_code=exit_code)
    return cluster, [name + suffix for name in commands for suffix in SUFFIXES]


def test_write_after_the_put_fails_the_attempt(start_cluster, tmp_path, results):
    (tmp_path / "append.py").write_text(
        f"import os\nos.system('{AFTER_PUT}')\nwith open('f', 'a') as file:\n    file.write('b')\n"
    )
    writer = f"(echo a; {AFTER_PUT}; echo b)"
    commands = {
        "open": f"{writer} > f & {STARTED}; handoff put x f",
        "directory": f"mkdir -p f/d; {writer} > f/d/g & {STARTED}; handoff put x f",
        "new-entry": "mkdir f; handoff put x f; sleep 0.02; touch f/g",
        "session": f"setsid --fork sh -c '{writer} > f'; {STARTED}; handoff put x f",
        "unopened": f"echo a > f; ({AFTER_PUT}; echo b >> f) & handoff put x f",
        "program": f"echo a > f; {sys.executable} {tmp_path}/append.py & handoff put x f",
        "inherited": f"exec 3> f; {writer} >&3 & {STARTED}; handoff put x f",
        "link": "echo a > f; ln -s f g; handoff put x g; rm g; echo b >> f",
        "deleted-before-write": f"{writer} > f & {STARTED}; handoff put x f; rm f",
        "deleted-after-write": "echo a > f; handoff put x f; echo b >> f; rm f",
        "renamed": "echo a > f; handoff put x f; mv f g; echo b >> g",
        "deleted-directory": f"mkdir -p f/d; {writer} > f/d/g & {STARTED}; handoff put x f; rm -r f",
        "same-size": "echo a > f; handoff put x f; sleep 0.02; echo b > f",
    }
    commands = {name: f"{command}; touch stored" for name, command in commands.items()}
    cluster, names = run_in_each_sandbox(start_cluster, results, commands, exit_code=1)
    assert read_tree(results) == {}
    for name in names:
        assert "/work/f has changed since the start of its `handoff put`" in get_exit(cluster, name)["message"], name


def test_write_to_a_dirty_mapped_page_fails_the_attempt(start_cluster, tmp_path, results):
    (tmp_path / "fill.py").write_text(
        "import mmap, subprocess, sys\n"
        "with open(sys.argv[1], 'w+b') as file:\n"
        "    file.truncate(2)\n"
        "    mapping = mmap.mmap(file.fileno(), 2)\n"
        "mapping[0] = 97\n"
        "subprocess.run(['handoff', 'put', 'x', 'f'], check=True)\n"
        "mapping[1] = 98\n"
    )
    program = f"{sys.executable} {tmp_path}/fill.py"
    commands = {"file": f"{program} f", "directory": f"mkdir -p f/d; {program} f/d/g"}
    cluster, names = run_in_each_sandbox(start_cluster, results, commands, exit_code=1)
    for name in names:
        assert "/work/f has changed since the start of its `handoff put`" in get_exit(cluster, name)["message"], name


def test_file_that_the_kernel_generates_may_change_after_its_put(cluster, results):
    command = (
        'handoff put x /proc/uptime; first=$(< /proc/uptime); while [ "$(< /proc/uptime)" = "$first" ]; do :; done'
    )
    cluster.run("run", cluster.write_job(make_tasks({"t": command})), "--results", results)
    assert len((results / "t/x").read_text().split()) == 2


def test_source_that_only_a_container_sees_is_watched(start_cluster, tmp_path, results):
    (private := tmp_path / "private").mkdir()
    (tmp_path / "map.py").write_text(
        "import mmap, sys\nwith open(sys.argv[1], 'r+b') as file:\n    mmap.mmap(file.fileno(), 1)[0] = 98\n"
    )
    prepare = f"cd {private}; mkdir d; echo a > f; ln -s {private}/f d/link"
    changes = {
        "append": "handoff put x f; echo b >> f",
        "deleted": "handoff put x f; echo b >> f; rm f",
        "mapping": f"handoff put x f; sleep 0.02; {sys.executable} {tmp_path}/map.py f",
        "directory": "handoff put x d; touch d/g",
        "link-target": "handoff put x d; echo b >> f",
    }
    commands = {**changes, "unchanged": "handoff put x f", "replaced": "handoff put x f; rm f; echo b > f"}
    wrapper = HOST_PROC_CONTAINER.replace(" env ", f" --tmpfs {private} env ")
    tasks = make_tasks({name: f"{prepare}; {command}" for name, command in commands.items()}, wrapper=wrapper)
    cluster = start_cluster(worker_count=1, cpus=8)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"unchanged/x": "a\n", "replaced/x": "a\n"}
    for name in changes:
        assert "has changed since the start of its `handoff put`" in get_exit(cluster, name)["message"], name


def test_put_waits_for_no_process_and_its_source_may_be_deleted(start_cluster, results):
    commands = {
        "deleted": "echo a > f; handoff put x f; rm f",
        "name-reused": "echo a > f; handoff put x f; rm f; echo other > f",
        "renamed": "echo a > f; handoff put x f; mv f g",
        "linked": "echo a > f; handoff put x f; ln f g; chmod 600 f",
        "second-put": "echo a > f; echo b > g; handoff put x f; ! handoff put x g; echo c >> g",
        "failed-put": "! handoff put x f; echo a > f; handoff put x f",
        "pipeline": f"{{ echo a > f; echo f; {STARTED}; }} | {{ read -r name; handoff put x $name; touch started; }}",
        "reader": "echo a > f; tail -f f & handoff put x f; kill $!",
        "fifo": "mkfifo f; (sleep 0.1; echo a) > f & handoff put x f",
        "substitution": "handoff put x <(sleep 0.1; echo a)",
        "silent-helper": "exec > f; sleep 600 & echo a; handoff put x f | cat; kill $!",
    }
    _, names = run_in_each_sandbox(start_cluster, results, commands, exit_code=0, background_timeout="5s")
    assert read_tree(results) == {f"{name}/x": "a\n" for name in names}


def test_source_directory_may_be_deleted(start_cluster, results):
    commands = {"t": "mkdir -p f/d; echo a > f/d/g; handoff put x f; rm -r f; mkdir f; touch f/other"}
    _, names = run_in_each_sandbox(start_cluster, results, commands, exit_code=0)
    assert read_tree(results) == {f"{name}/x/d/g": "a\n" for name in names}


def test_put_of_a_file_that_does_not_exist_yet_fails(start_cluster, results):
    commands = {"t": f"({AFTER_PUT}; echo a > f) & handoff put x f; touch stored"}
    cluster, names = run_in_each_sandbox(start_cluster, results, commands, exit_code=1)
    for name in names:
        assert "No such file" in get_exit(cluster, name)["stderr_tail"], name


def test_concurrent_puts_may_share_a_source(start_cluster, results):
    commands = {"t": "exec > table; echo a; handoff put x table & handoff put y ./table; wait $!"}
    _, names = run_in_each_sandbox(start_cluster, results, commands, 0, outputs=["x", "y"], results=["x", "y"])
    assert read_tree(results) == {f"{name}/{output}": "a\n" for name in names for output in "xy"}
