"""A helper that the command has killed, and a grep without a match, fail no task unless they can write an output."""

import sys

from harness import read_tree
from test_background_processes import get_exit, make_tasks
from test_exit_codes import AFTER_EXIT

STARTED = "until [ -e started ]; do sleep 0.02; done"
HELPER = f"(trap '{AFTER_EXIT}; exit 1' TERM; touch started; while :; do sleep 0.1; done)"


def test_harmless_errors_fail_no_task(start_cluster, results):
    commands = {
        "killed-helper": f"{HELPER} & {STARTED}; kill $!",
        "slow-grep": f"mkfifo patterns; exec 3> >(grep -f patterns >&2); echo ERROR > patterns; ({AFTER_EXIT}) &",
        **{f"grep-{index}": "exec 2> >(grep ERROR >&2); echo warning >&2" for index in range(40)},
    }
    commands = {name: f"echo a > out/x; {command}" for name, command in commands.items()}
    cluster = start_cluster(worker_count=1, cpus=4)
    cluster.run("run", cluster.write_job(make_tasks(commands)), "--results", results)
    assert read_tree(results) == {f"{name}/x": "a\n" for name in commands}


def test_errors_beside_kill_or_grep_still_fail_the_task(start_cluster, results):
    commands = {
        "killed-writer": f"{HELPER} >> out/x & {STARTED}; kill $!",
        "other-process": f"sleep 600 & kill $!; ({AFTER_EXIT}; false; echo b >> out/x) &",
        "handler-without-signal": f"(trap : TERM; touch started; {AFTER_EXIT}; false; echo b >> out/x) & {STARTED}",
        "other-filter": f"grep a out/x; exec 3> >(sh -c 'touch started; cat; exit 1'); {STARTED}; ({AFTER_EXIT}) &",
    }
    commands = {name: f"echo a > out/x; {command}" for name, command in commands.items()}
    cluster = start_cluster(worker_count=1, cpus=len(commands))
    cluster.run("run", cluster.write_job(make_tasks(commands)), "--results", results, exit_code=1)
    for name in commands:
        assert "may be incomplete" in get_exit(cluster, name)["message"], name


def test_error_of_a_killed_writer_counts_if_its_signal_is_pending_at_the_exit(start_cluster, tmp_path, results):
    (tmp_path / "write.py").write_text(f"""
import signal, subprocess, sys
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
subprocess.run(["bash", "-c", "touch started; {AFTER_EXIT}"])
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
""")
    command = f"echo a > out/x; {sys.executable} {tmp_path}/write.py >> out/x & {STARTED}; kill $!"
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(make_tasks({"t": command})), "--results", results, exit_code=1)
    assert "may be incomplete" in get_exit(cluster, "t")["message"]
