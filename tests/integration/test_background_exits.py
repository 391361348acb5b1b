"""Every process that a command leaves must exit with code 0. The rule is the same with and without a wrapper."""

import sys

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, STARTED, get_exit, make_tasks
from test_capturing_wrappers import EXIT_PIPE_WRAPPER
from test_exit_codes import AFTER_EXIT

WRAPPERS = {
    "plain": None,
    "exit-pipe": EXIT_PIPE_WRAPPER,
    "container": CONTAINER,
    "host-proc": CONTAINER.replace(" --proc /proc", ""),
}
LOOP = "touch started; while :; do sleep 0.1; done"
PRODUCER = f"echo a; {AFTER_EXIT}; seq 1000000"


def run_under_each_wrapper(start_cluster, results, /, commands, exit_code, **keys):
    """Returns the cluster, and the key in `commands` for each task name."""
    tasks = [
        make_tasks({f"{name}-{suffix}": command}, wrapper=wrapper, **keys)[0]
        for name, command in commands.items()
        for suffix, wrapper in WRAPPERS.items()
    ]
    cluster = start_cluster(worker_count=1, cpus=len(tasks))
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=exit_code)
    return cluster, {f"{name}-{suffix}": name for name in commands for suffix in WRAPPERS}


def check_successes(start_cluster, results, commands, **keys):
    """Each task must deliver the line "a"."""
    _, names = run_under_each_wrapper(start_cluster, results, commands, exit_code=0, **keys)
    assert read_tree(results) == {f"{task}/x": "a\n" for task in names}


def check_failures(start_cluster, results, /, commands, expected_cause, **keys):
    cluster, names = run_under_each_wrapper(start_cluster, results, commands, exit_code=1, **keys)
    assert read_tree(results) == {}
    assert {task["state"] for task in cluster.get_tasks(1).values()} == {"failed"}
    for task in names:
        attempt_exit = get_exit(cluster, task)
        assert attempt_exit["exit_code"] == 0, task
        for expected_text in ("may be incomplete", expected_cause, "|| true", 'background = "unchecked"'):
            assert expected_text in attempt_exit["message"], task


def test_failed_writer_fails_the_task(start_cluster, results):
    commands = {
        "open-output": f"(echo a; {AFTER_EXIT}; exit 3) > out/x &",
        "closed-output": f"echo a > out/x; ({AFTER_EXIT}; (exit 3); echo b >> out/x) &",
        "substitution": f"echo a > >(cat > out/x; {AFTER_EXIT}; exit 3)",
        "at-once": "exec 3> >(cat > out/x; exit 3); echo a >&3",
        "closed-stdout": f"echo a > out/x; ({AFTER_EXIT}; exit 3) >&- &",
        "beside-kill": f"echo a > out/x; sleep 600 & id=$!; ({AFTER_EXIT}; exit 3) & kill $id",
        "producer": f"head -1 <(echo a; {AFTER_EXIT}; exit 3) > out/x",
        "unused-handler": f"echo a > out/x; (trap : TERM EXIT; {AFTER_EXIT}; exit 3) &",
        "kill-option": f"echo a > out/x; timeout --kill-after=5 1h sh -c '{AFTER_EXIT}; exit 3' &",
        "zombie": "echo a > out/x; (sleep 0.1; exit 3) & exec sleep 0.5",
    }
    check_failures(start_cluster, results, commands, "exited with code 3")


def test_task_without_outputs_is_checked_too(start_cluster, results):
    commands = {"t": f"({AFTER_EXIT}; exit 3) &"}
    check_failures(start_cluster, results, commands, "exited with code 3", outputs=[], results=[])


def test_code_1_of_grep_is_a_failure_like_any_other(start_cluster, results):
    commands = {
        "filter": "echo a > out/x; exec 2> >(grep ERROR >&2)",
        "pipeline": "echo a > out/x; exec 2> >(grep ERROR | sed s/^/tool:/ >&2)",
        "filter-after-output": "exec > out/x 2> >(grep ERROR >&2); echo a",
        "filter-beside-writer": "exec 2> >(grep ERROR >&2); { sleep 0.2; echo a; } > out/x &",
        "check": f"seq 10 > >({AFTER_EXIT}; head -n 3 > out/x; grep -qx 10 out/x)",
        "skipped-rest": f"echo b > >({AFTER_EXIT}; grep ERROR > out/x; echo a >> out/x)",
        "subshell-beside-grep": "echo a | grep a > out/x; exec 3> >(read -r line || false; echo b >> out/x)",
        "program-after-grep": "echo a > out/x; exec 3> >(grep a > rows; /bin/false; echo b >> out/x); echo a >&3",
    }
    check_failures(start_cluster, results, commands, "exited with code 1")


def test_signal_after_the_exit_of_the_command_fails_the_task(start_cluster, results):
    commands = {
        name: f"(echo a; {AFTER_EXIT}; kill -{name} $BASHPID; sleep 600) > out/x &" for name in ("TERM", "KILL", "SEGV")
    }
    commands["handler"] = f"(trap 'exit 143' TERM; echo a; {AFTER_EXIT}; kill -TERM $BASHPID) > out/x &"
    commands["slow-handler"] = f"echo a > out/x; (trap '{AFTER_EXIT}; exit 143' TERM; {LOOP}) & {STARTED}; kill $!"
    check_failures(start_cluster, results, commands, "was killed by signal")


def test_helper_that_handles_the_kill_and_exits_with_an_error_fails_the_task(start_cluster, tmp_path, results):
    (tmp_path / "write.py").write_text(f"""
import signal, subprocess, sys
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
subprocess.run(["bash", "-c", "touch started; {AFTER_EXIT}"])
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
""")
    helpers = {
        "helper": f"(trap '{AFTER_EXIT}; exit 1' TERM; {LOOP})",
        "writer": f"(trap '{AFTER_EXIT}; exit 1' TERM; {LOOP}) >> out/x",
        "pending-signal": f"{sys.executable} {tmp_path}/write.py >> out/x",
    }
    commands = {name: f"echo a > out/x; {helper} & {STARTED}; kill $!" for name, helper in helpers.items()}
    check_failures(start_cluster, results, commands, "exited with code 1")


def test_process_that_the_command_has_killed_fails_no_task(start_cluster, results):
    sleeper = "(touch started; exec sleep 600)"
    commands = {
        "terminated": f"{sleeper} >> out/x & {STARTED}; kill $!",
        "killed": f"{sleeper} >> out/x & {STARTED}; kill -KILL $!",
        "grandchild": f"(sh -c 'echo $$ > id; touch started; exec sleep 600'; :) & {STARTED}; kill $! $(< id)",
        "orphan": f"id=$({sleeper} > /dev/null & echo $!); {STARTED}; kill $id",
    }
    check_successes(start_cluster, results, {name: f"echo a > out/x; {text}" for name, text in commands.items()})


def test_orphan_that_fails_long_before_the_exit_of_the_command_fails_no_task(start_cluster, results):
    command = "id=$( (sleep 0.1; exit 3) > /dev/null & echo $!); while kill -0 $id; do sleep 0.02; done; echo a > out/x"
    check_successes(start_cluster, results, {"t": command})


def test_remedies_of_the_error_message_work(start_cluster, results):
    commands = {
        "filter": "exec 2> >(grep ERROR >&2 || true)",
        "pipeline": "exec 2> >(grep ERROR | sed s/^/tool:/ >&2 || true)",
        "helper": f"(trap 'exit 1' TERM; {LOOP}) & {STARTED}; kill $!; wait $! || true",
        "producer": f"exec 3>> out/x; head -n 1 <({PRODUCER} || true)",
    }
    check_successes(start_cluster, results, {name: f"echo a > out/x; {text}" for name, text in commands.items()})


def test_unchecked_waits_and_ignores_exit_codes(start_cluster, results):
    commands = {
        "filter": "exec 2> >(grep ERROR >&2); echo a > out/x",
        "writer-after-failure": f"exec 3> >(cat; exit 3); ({AFTER_EXIT}; echo a > out/x; kill -SEGV $BASHPID) 3>&- &",
    }
    check_successes(start_cluster, results, commands, background="unchecked")


def test_resume_recomputes_an_unchecked_result_with_the_check(cluster, results):
    commands = {"t": "exec 3> >(cat > out/x; exit 3)"}
    cluster.run("run", cluster.write_job(make_tasks(commands, background="unchecked")), "--results", results)
    process = cluster.run("run", cluster.write_job(make_tasks(commands)), "--results", results, "--resume", exit_code=1)
    assert "exited with code 3" in process.stderr


def test_sigpipe_fails_no_task_whose_outputs_are_untouched(start_cluster, results):
    commands = {
        "program": f"head -n 1 <(echo a; {AFTER_EXIT}; exec seq 1000000) > out/x",
        "subshell": f"head -n 1 <({PRODUCER}; :) > out/x",
        "pipeline": f"head -n 1 <({PRODUCER} | cat) > out/x",
        "loop": f"while read -r _; do head -n 1 <({PRODUCER}); done <<< 1 > out/x",
        "beside-reader": f"echo a > out/x; exec 3< out/x; head -n 1 <({PRODUCER})",
    }
    check_successes(start_cluster, results, commands)


def test_sigpipe_fails_a_task_whose_output_is_open_or_changes(start_cluster, results):
    commands = {
        "inherited": f"exec 3> out/x; head -n 1 <({PRODUCER}; echo b >&3) >&3",
        "inherited-stderr": f"{{ head -n 1 <({PRODUCER}); }} > out/x 2>&1",
        "linked": f"ln -s ../y out/x; exec 3> y; head -n 1 <({PRODUCER}; echo b >&3) >&3",
        "nested": f"mkdir -p out/x/y; exec 3> out/x/y/z; head -n 1 <({PRODUCER}; echo b >&3) >&3",
        "appended": f"head -n 1 <(echo a; {AFTER_EXIT}; echo b >> out/x; seq 1000000; echo c >> out/x) > out/x",
        "created": f"head -n 1 <(echo a; {AFTER_EXIT}; echo b > out/x; seq 1000000; echo c >> out/x)",
        "changed-later": f"head -n 1 <({PRODUCER}) > out/x; ({AFTER_EXIT}; sleep 0.5; echo b >> out/x) &",
    }
    check_failures(start_cluster, results, commands, "was killed by signal 13")


# The first stage dies of SIGPIPE after the command's exit, and the last one then sees the end of its input.
TRUNCATED_STREAM = f"({AFTER_EXIT}; seq 1000000) | tee >(head -n 1 > /dev/null)"
CRASHED_GATE = f"{{ {AFTER_EXIT}; first=$(seq 1000000 | head -n 1); touch out/pass; }}"


@pytest.mark.parametrize(
    ("commands", "keys"),
    [
        (
            {
                "put": f"{TRUNCATED_STREAM} | handoff put x - &",
                "substituted-put": f"exec 3> >({TRUNCATED_STREAM} | handoff put x -)",
            },
            {},
        ),
        (
            {"stdout": f"touch out/x; {TRUNCATED_STREAM} &", "stderr": f"touch out/x; {TRUNCATED_STREAM} >&2 &"},
            {"keep_logs": True},
        ),
        (
            {"gate": f"touch out/x; {CRASHED_GATE} &", "silent-gate": f"touch out/x; {CRASHED_GATE} > /dev/null &"},
            {"optional_outputs": ["pass"]},
        ),
    ],
    ids=["put", "logs", "gate"],
)
def test_sigpipe_of_a_background_job_fails_a_task_that_delivers_more_than_files(start_cluster, results, commands, keys):
    wrappers = {name: wrapper for name, wrapper in WRAPPERS.items() if name != "host-proc"}  # For LeakSanitizer.
    tasks = [
        make_tasks({f"{name}-{suffix}": command}, wrapper=wrapper, **keys)[0]
        for name, command in commands.items()
        for suffix, wrapper in wrappers.items()
    ]
    cluster = start_cluster(worker_count=1, cpus=len(tasks))
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert {task["state"] for task in cluster.get_tasks(1).values()} == {"failed"}
    for task in tasks:
        assert "was killed by signal 13" in get_exit(cluster, task["name"])["message"], task["name"]


def test_sigpipe_of_a_producer_fails_no_gate_with_kept_logs(start_cluster, results):
    commands = {
        "program": f"head -n 1 <(echo a; {AFTER_EXIT}; echo progress >&2; exec seq 1000000) > out/x",
        "pipeline": f"head -n 1 <({PRODUCER} | cat) | tee out/x",
    }
    _, names = run_under_each_wrapper(start_cluster, results, commands, 0, keep_logs=True, optional_outputs=["pass"])
    assert {name: (results / name / "x").read_text() for name in names} == dict.fromkeys(names, "a\n")


def test_sigpipe_of_a_producer_fails_no_task_with_a_log_filter(start_cluster, results):
    start_filter = "exec 2> >(tee log >&2)"
    commands = {
        "late": f"{start_filter}; head -n 1 <(echo a; {AFTER_EXIT}; exec seq 1000000) > out/x",
        "pipeline": f"{start_filter}; head -n 1 <({PRODUCER} | cat) > out/x",
        "unread": f"{start_filter}; echo a > out/x; true <(seq 999999) <(seq 999999)",
        "early": f"{start_filter}; head -n 1 <(exec yes a) > out/x",
    }
    _, names = run_under_each_wrapper(start_cluster, results, commands, 0, keep_logs=True)
    assert {name: (results / name / "x").read_text() for name in names} == dict.fromkeys(names, "a\n")


def test_thousands_of_processes_may_be_left(start_cluster, results):
    command = "mkfifo f; exec 3<> f; for _ in {1..1500}; do read -r _ <&3 & done; kill $(jobs -p); echo a > out/x"
    tasks = make_tasks({"plain": command}) + make_tasks({"wrapped": command}, wrapper=WRAPPERS["host-proc"])
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {"plain/x": "a\n", "wrapped/x": "a\n"}
