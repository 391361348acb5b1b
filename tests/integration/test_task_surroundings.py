"""Waiting and `handoff put` work in unusual containers, shells and worker directories."""

import sys
from pathlib import Path

from harness import read_tree, wait_until
from test_background_processes import CONTAINER, get_exit, make_tasks
from test_exit_codes import AFTER_EXIT


def run_tasks(cluster, results, tasks):
    """Each task must deliver the words a and b."""
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert {path: text.split() for path, text in read_tree(results).items()} == {
        f"{task['name']}/x": ["a", "b"] for task in tasks
    }


def test_container_without_proc_waits_for_a_writer_that_has_closed_its_descriptors(start_cluster, results):
    program = "import subprocess; subprocess.Popen('sleep 2; echo b >> out/x', shell=True)"
    commands = {"t": f'echo a > out/x; {sys.executable} -c "{program}"'}
    wrapper = CONTAINER.replace("--proc", "--tmpfs")
    run_tasks(start_cluster(worker_count=1), results, make_tasks(commands, wrapper=wrapper))


def test_shell_of_a_container_is_no_background_process(start_cluster, tmp_path, results):
    (tmp_path / "profile.sh").write_text("IFS=$'\\n\\t'\n")
    keys = {"wrapper": CONTAINER, "background_timeout": "5s"}
    tasks = make_tasks({"put": "echo a b > table; handoff put x table"}, **keys)
    tasks += make_tasks({"separator": "echo a b > out/x"}, env={"BASH_ENV": str(tmp_path / "profile.sh")}, **keys)
    run_tasks(start_cluster(worker_count=1), results, tasks)


def test_helper_that_waits_for_the_exit_of_its_shell_ends(start_cluster, results):
    wait = "while kill -0 $$ 2> /dev/null; do sleep 0.1; done"
    commands = {
        "tail": "echo a b > out/x; tail --pid $$ -f /dev/null &",
        "loop": f"echo a > out/x; ({wait}; echo b >> out/x) &",
        "sibling": f"({AFTER_EXIT}; echo a b > out/x) & tail --pid $! -f /dev/null & tail --pid $! -f /dev/null &",
        "detached": f"({AFTER_EXIT}; echo a b > out/x) & setsid tail --pid $! -f /dev/null &",
        "all-detached": f"setsid bash -c '{AFTER_EXIT}; echo a b > out/x' & setsid tail --pid $! -f /dev/null &",
        "detached-shell": "echo a b > out/x; setsid tail --pid $$ -f /dev/null &",
        "chain": f"echo a > out/x; ({wait}; ({AFTER_EXIT}; sleep 1; echo b >> out/x) &) &",
    }
    cluster = start_cluster(worker_count=1, cpus=len(commands))
    run_tasks(cluster, results, make_tasks(commands))


def test_helper_that_fails_after_the_exit_of_its_shell_fails_the_task(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks({"t": "(while [ -e /proc/$$ ]; do sleep 0.1; done; exit 3) > out/x &"})
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert "exited with code 3" in get_exit(cluster, "t")["message"]


def test_detached_helper_is_still_judged_and_killed(start_cluster, tmp_path, results):
    wait = "while [ -e /proc/$0 ]; do sleep 0.1; done"
    commands = {
        "failing": f"echo a > out/x; setsid sh -c '{wait}; exit 3' $$ &",
        "endless": f"echo a > out/x; setsid sh -c '{wait}; echo $$ > {tmp_path}/id; exec sleep 600' $$ &",
    }
    cluster = start_cluster(worker_count=1)
    job_id = cluster.submit(make_tasks(commands))
    wait_until(lambda: cluster.get_tasks(job_id)["failing"]["state"] == "failed")
    assert "exited with code 3" in get_exit(cluster, "failing")["message"]
    process_id = int(wait_until(lambda: (tmp_path / "id").exists() and (tmp_path / "id").read_text()))
    cluster.run("cancel", job_id)
    wait_until(lambda: not Path(f"/proc/{process_id}").exists())


def test_put_is_found_with_a_colon_in_the_worker_directory(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    cluster.start_worker(name="scratch-12:30")
    run_tasks(cluster, results, make_tasks({"t": "echo a b | handoff put x -"}, env={"PATH": "/bin"}))
