"""A grep without a match fails no task unless it can write an output. The word "kill" in a command excuses no error."""

import sys

from harness import read_tree
from test_background_processes import get_exit, make_tasks
from test_exit_codes import AFTER_EXIT

STARTED = "until [ -e started ]; do sleep 0.02; done"
HELPER = f"(trap '{AFTER_EXIT}; exit 1' TERM; touch started; while :; do sleep 0.1; done)"
WAITED_HELPER = "(trap 'exit 1' TERM; touch started; while :; do sleep 0.1; done)"
# The list is rewritten at intervals of at least 1 s, so an inspection lies between two of its versions.
WAIT_FOR_INSPECTION = f"for index in 1 2 3; do : > $(dirname $HANDOFF_INPUTS)/background; {AFTER_EXIT}; done"
# Like `exec > >(tee log)` whose reader is slow to start: it has the writer's pipe as its stdin only after the command.
LATE_READER = (
    f"exec 3> >(exec 4<&0 < /dev/null; touch started; {AFTER_EXIT}; exec <&4; touch reading; cat); {STARTED}; "
    f"(touch writing; until [ -e reading ]; do sleep 0.1; done; {WAIT_FOR_INSPECTION}; exit 3) >&3 & "
    "until [ -e writing ]; do sleep 0.02; done"
)


def test_harmless_errors_fail_no_task(start_cluster, results):
    commands = {
        "killed-helper": f"{WAITED_HELPER} & {STARTED}; kill $!; wait $! || true",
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
        "kill-option": f"timeout --kill-after=5 1h sh -c 'touch started; {AFTER_EXIT}; exit 2' & {STARTED}",
        "killed-monitor": f"sleep 600 & id=$!; (trap : EXIT; touch started; {AFTER_EXIT}; false) & {STARTED}; kill $id",
        "late-reader": LATE_READER,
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
