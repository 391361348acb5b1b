"""Processes that a command leaves behind: the task waits for all of them, unless it has background = "kill"."""

import contextlib
import gzip
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import make_wait_command, read_tree, wait_until

# As in Docker, or Apptainer with --containall, the end of the command kills the container's other processes.
CONTAINER = "bwrap --die-with-parent --unshare-pid --dev-bind / / --proc /proc"
SURVIVING_CONTAINER = CONTAINER.replace(" --die-with-parent", "")  # Its processes outlive the wrapper.
SUFFIXES = ("", "-overlay", "-container")
STARTED = "until [ -e started ]; do sleep 0.02; done"
MAPPING_WRITER = (
    "import ctypes, os, time; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; "
    "file = os.open('out/x', os.O_RDWR); libc.mmap(None, 1, 3, 1, file, 0); os.close(file); time.sleep(600)"
)


def make_tasks(commands, **keys):
    return [
        {"name": name, "command": command, "outputs": ["x"], "results": ["x"], "retries": 0, **keys}
        for name, command in commands.items()
    ]


def parse_start_time(stat_line):
    return stat_line.rpartition(")")[2].split()[19]


def make_container_tasks(commands):
    return make_tasks({f"{name}-container": command for name, command in commands.items()}, wrapper=CONTAINER)


def get_exit(cluster, task):
    return cluster.get_json("logs", 1, task)["last_report"]["exit"]


def write_job_with_overlays(cluster, commands, *other_tasks, **keys):
    """Adds a twin NAME-overlay of each task. Its large input gives it an overlay, where the machine allows one."""
    twins = make_tasks({f"{name}-overlay": command for name, command in commands.items()}, inputs=["source/x"], **keys)
    source = {"name": "source", "command": "head -c 4MB /dev/urandom > out/x", "outputs": ["x"]}
    return cluster.write_job([source, *make_tasks(commands, **keys), *twins, *other_tasks])


def test_process_substitution_finishes_its_output(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks({"t": "seq 500000 | tee >(LC_ALL=C sort -r | gzip > out/x) > /dev/null"})
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    expected_lines = sorted(map(str, range(1, 500001)), reverse=True)
    assert gzip.decompress((results / "t" / "x").read_bytes()).decode().split() == expected_lines


def test_late_writers_finish(start_cluster, results):
    commands = {
        "open": "(echo a; sleep 7; echo b) > out/x &",
        "created": "(sleep 7; echo a b > out/x) &",
        "appended": "echo a > out/x; (sleep 1; echo b >> out/x) &",
        "replaced": "touch out/x; (echo a b > y; sleep 1; mv y out/x) &",
        "session": "echo a > out/x; setsid --fork sh -c 'sleep 1; echo b >> out/x'",
        "untagged": "echo a > out/x; ulimit -x unlimited; setsid --fork sh -c 'sleep 1; echo b >> out/x'; sleep 0.2",
        "unmarked": "exec > out/x; echo a; ulimit -x unlimited; cd /; setsid --fork sh -c 'sleep 1; echo b'; sleep 0.2",
        "linked": "ln -s ../y out/x; (echo a; sleep 7; echo b) > y &",
        "put": "echo a b > >(sleep 1; handoff put x -)",
        "piped": "echo a > out/x; echo b > >(read -r line; sleep 7; echo $line >> out/x)",
        "slow": "(echo a; for _ in {1..17}; do sleep 1; echo; done; echo b) > out/x &",
        "busy": "echo a > out/x; (until ((SECONDS > 6)); do :; done; echo b >> out/x) &",
    }
    cluster = start_cluster(worker_count=1, cpus=2 * len(commands))
    cluster.run("run", write_job_with_overlays(cluster, commands), "--results", results)
    assert {path: text.split() for path, text in read_tree(results).items()} == {
        f"{name}{suffix}/x": ["a", "b"] for name in commands for suffix in ("", "-overlay")
    }


def test_process_that_sleeps_before_it_opens_an_output_finishes(start_cluster, results):
    append = "import time; time.sleep(7); open('out/x', 'a').write('b')"
    commands = {
        "subshell": "(sleep 20; echo b >> out/x) &",
        "loop": "(for _ in {1..7}; do sleep 1; done; echo b >> out/x) &",
        "variable": 'path=out/x; append() { sleep 7; echo b >> "$path"; }; append &',
        "identified": "(sleep 7; echo b >> out/x) & echo $! > id",
        "session": "setsid --fork sh -c 'sleep 7; echo b >> out/x'",
        "directory": "cd out; (sleep 7; echo b >> x) &",
        "script": "echo 'sleep 7; echo b >> out/x' > late.sh; sh late.sh &",
        "nested": "echo '(sleep 7; echo b >> out/x) &' > start.sh; bash start.sh",
        "computed": "(sleep 7; echo b >> o*/x) &",
        "blocked-reader": "exec > >(sort > t; cat t >> out/x); "
        "while :; do echo b; sh -c 'touch started; exec sleep 3'; done & "
        f"{make_wait_command(Path('started'))}; kill $!",
        "blocked-grep": "exec 2> >(grep ERROR >&2 || true); echo b >> out/x; sleep 3 &",
        "python": f'{sys.executable} -c "{append}" &',
    }
    commands = {name: f"echo a > out/x; {command}" for name, command in commands.items()}
    cluster = start_cluster(worker_count=1, cpus=3 * len(commands))
    cluster.run(
        "run", write_job_with_overlays(cluster, commands, *make_container_tasks(commands)), "--results", results
    )
    assert {path: text.split() for path, text in read_tree(results).items()} == {
        f"{name}{suffix}/x": ["a", "b"] for name in commands for suffix in SUFFIXES
    }


def test_background_idioms_behave_as_in_plain_bash(start_cluster, tmp_path, results):
    commands = {
        "last-argument": "echo a b > y; cat y > out/x & word=$_; wait; echo $word >> out/x",
        "inherited-argument": "true a; echo $_ > out/x & wait",
        "pipestatus": "! true | false; echo ${PIPESTATUS[@]} > out/x & wait",
        "broken-pipe": f"{sys.executable} -c 'while True: print(1)' | head -1 > out/x & wait",
        "xargs-grep": "echo /dev/null | xargs grep a > out/x & wait",
        "discarded": "FAIL > out/x & wait || true",
        "checked": "FAIL > out/x & id=$!; wait $id",
        "checked-loop": 'for n in 0 3; do (exit $n) > out/x & ids+=($!); done; for n in "${ids[@]}"; do wait $n; done',
        "traps": "trap -p > out/x & wait; declare -F >> out/x",
        "process-id": "sh -c 'echo $$' > y & wait; echo $(($(< y) - $!)) > out/x",
        "substituted": "exec 3> >(FAIL > out/x); wait $! || true",
        "killed": "touch out/x; sleep 600 > out/x & sleep 0.5; kill -9 $!; wait",
        "killed-job": "touch out/x; trap 'kill $(jobs -p)' EXIT; sleep 600 > out/x & sleep 0.5",
        "captured": "id=$(sleep 600 > out/x & echo $!); sleep 0.5; kill $id",
        "waited": "FAIL > part & wait; mv part out/x",
        "pipeline": "FAIL | gzip > out/x & sleep 0.1 & sleep 0.5; wait",
        "list": "FAIL > out/x && touch done & wait",
        "loop": "for part in 1 2; do FAIL > $part & done; wait; cat 1 2 > out/x",
        "filtered": "FAIL | grep a > out/x & wait",
        "several": 'FAIL > out/x & ids=($!); true & ids+=($!); wait "${ids[@]}"',
        "fifo": "mkfifo f; FAIL > f & cat f > out/x; wait",
        "cleanup": "trap 'kill $(jobs -p) || true' EXIT; FAIL > out/x & wait",
        "named": "FAIL > diff & wait; mv diff out/x",
        "own-trap": "write() { trap 'rm -f y' EXIT; FAIL; }; write > out/x & wait",
        "nounset": "set +u; FAIL > out/x & first=$!; true & wait $first $!",
        "aborted": "(echo a; grep b /dev/null; echo c) > out/x & wait",
        "after-grep": "find_a() { grep a <<< a; }; (find_a && FAIL) > out/x & wait",
        "aborted-loop": "for word in a b; do grep -c $word /dev/null; done > out/x & wait",
        "trapped": "trap 'rm -f y' EXIT; FAIL > out/x & wait; exit 0",
        "diff": "diff <(echo a | sort) /dev/null > y & wait; touch out/x",
        "guarded": "for part in 1 2; do [ $part = 1 ] && touch out/x; done & wait",
        "timed-grep": "time grep b /dev/null > out/x & wait",
        "listed": "(sleep 0.5; false) > out/x & for id in $(jobs -p); do wait $id || true; done",
        "continued": "false > out/x & wait $! \\\n || true",
        "piped-grep": "echo a | grep b | sort > out/x & wait",
        "function-grep": "select_lines() { grep b /dev/null; }; select_lines > out/x & wait",
        "arithmetic": "for part in 1 2; do ((part > 1)) && touch out/x & done; wait",
        "locked": "exec 200> out/x; (flock 200; [[ /dev/fd/200 -ef out/x ]] || exit 9) & wait",
        "stdin": "echo a > y; exec < y; cat <&0 > z & wait; diff y z > out/x",
        "ignored": "false > out/x || true & wait",
        "handled": "false > out/x & if wait $!; then exit 9; fi",
        "unchecked": "set +e; false > out/x & wait",
        "exported": "run() { : > out/x & wait; }; export -f run; bash -euc run",
    }
    commands = {name: text.replace("FAIL", "sh -c 'echo a; exit 1'") for name, text in commands.items()}
    launcher = ["env", "--default-signal"]  # `trap -p` lists the signals that pytest's caller ignores.

    def run_in_bash(name):
        (tmp_path / "bash" / name / "out").mkdir(parents=True)
        arguments = [*launcher, "bash", "-euo", "pipefail", "-c", commands[name]]
        return subprocess.run(arguments, cwd=tmp_path / "bash" / name, stdin=subprocess.DEVNULL, check=False).returncode

    with ThreadPoolExecutor(4) as executor:
        expected_exit_codes = dict(zip(commands, executor.map(run_in_bash, commands), strict=True))
    assert {name for name, exit_code in expected_exit_codes.items() if exit_code} == {"checked", "checked-loop"}
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = launcher
    cluster.start_worker(cpus=8)
    job = write_job_with_overlays(cluster, commands, *make_container_tasks(commands))
    cluster.run("run", job, "--results", results, exit_code=1)
    for name, exit_code in expected_exit_codes.items():
        for task in (name + suffix for suffix in SUFFIXES):
            if exit_code:
                assert cluster.get_json("logs", 1, task)["last_report"]["exit"]["exit_code"] == exit_code
            else:
                assert (results / task / "x").read_bytes() == (tmp_path / "bash" / name / "out/x").read_bytes(), task


DAEMONS = {
    "idle": "sh -c 'RECORD; exec sleep 601' &",
    "detached": "setsid --fork sh -c 'RECORD; exec sleep 601'",
    "logging": "sh -c 'RECORD; while :; do date; date >&2; date >> out/log; sleep 601; done' &",
    "serving": "cd out; setsid --fork sh -c 'RECORD; while :; do cat ../out/x; sleep 601; done'",
    "redirected": "exec >> out/x; sh -c 'RECORD; exec sleep 601' > log &",
    "ended-loop": "while :; do sh -c 'RECORD; exec sleep 601'; done >> out/x & WAIT; kill $!",
    "subshell": "(sh -c 'RECORD'; while :; do sleep 601; done) &",
    "monitor": "while true; do du out/x >> usage; sh -c 'RECORD; exec sleep 601'; done &",
    "reading": "sh -c 'tail -f out/x & RECORD; exec sleep 601' &",
    "piped-loop": "exec > >(cat >> out/x); while :; do sh -c 'RECORD; exec sleep 601'; done & WAIT; kill $!",
    "piped": "sh -c 'RECORD; exec sleep 601' | tail -f out/x &",
    "closed-descriptors": f"""{sys.executable} -c 'from subprocess import *; Popen("RECORD; sleep 601", shell=1)'""",
}


def run_daemon_tasks(start_cluster, tmp_path, results, exit_code, **keys):
    """Runs each of DAEMONS in each kind of sandbox, and asserts that no daemon survives. Returns the task names too."""
    record = f"cat /proc/$$/stat >> {tmp_path}/processes; touch $STARTED"
    commands = {
        name: f"export STARTED=$PWD/started; echo a > out/x; {text}\nWAIT".replace("RECORD", record).replace(
            "WAIT", "until [ -e $STARTED ]; do sleep 0.02; done"
        )
        for name, text in DAEMONS.items()
    }
    container_tasks = [
        task
        for suffix, wrapper in (("-container", CONTAINER), ("-surviving", SURVIVING_CONTAINER))
        for task in make_tasks({name + suffix: command for name, command in commands.items()}, wrapper=wrapper, **keys)
    ]
    cluster = start_cluster(worker_count=1, cpus=len(commands))
    job = write_job_with_overlays(cluster, commands, *container_tasks, **keys)
    cluster.run("run", job, "--results", results, exit_code=exit_code)
    names = [name + suffix for name in DAEMONS for suffix in (*SUFFIXES, "-surviving")]
    stat_lines = (tmp_path / "processes").read_text().splitlines()
    assert len(stat_lines) == len(names)
    # The ids in a container differ from these, and a busy machine reuses an id within seconds.
    for line in stat_lines:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            assert parse_start_time(Path("/proc", line.split()[0], "stat").read_text()) != parse_start_time(line)
    return cluster, names


def test_background_kill_ends_daemons_and_their_tasks_succeed(start_cluster, tmp_path, results):
    _, names = run_daemon_tasks(start_cluster, tmp_path, results, 0, background="kill")
    assert read_tree(results) == {f"{name}/x": "a\n" for name in names}


def test_daemon_fails_its_task_by_name_without_a_retry(start_cluster, tmp_path, results):
    cluster, names = run_daemon_tasks(start_cluster, tmp_path, results, 1, background_timeout="2s", retries=2)
    assert read_tree(results) == {}
    tasks = cluster.get_tasks(1)
    for name in names:
        report = get_exit(cluster, name)
        assert (tasks[name]["attempt_count"], report["outcome"]) == (1, "background_timeout"), name
        assert re.search(r'timeout=2.* process \d+ \(sleep 601\).* background = "kill"', report["message"]), name


@pytest.mark.parametrize("wrapper", [None, CONTAINER], ids=["plain", "container"])
def test_status_names_the_processes_that_a_task_waits_for(start_cluster, tmp_path, results, wrapper):
    def is_reported():
        return re.search(r"task t waits for process \d+ \(cat .*/fifo\)", cluster.run("status", 1).stdout)

    os.mkfifo(tmp_path / "fifo")
    cluster = start_cluster(worker_count=1)
    cluster.submit(make_tasks({"t": f"cat {tmp_path}/fifo > out/x &"}, wrapper=wrapper))
    wait_until(is_reported)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    wait_until(is_reported)
    assert "its command has exited" in cluster.run("explain", 1, "t").stdout
    (tmp_path / "fifo").write_text("a")
    cluster.wait_for_task(1, "t", "finished")
    assert not is_reported()
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == {"t/x": "a"}


def test_container_without_proc_waits_for_its_writers(start_cluster, results):
    commands = {"writer": "echo a > out/x; (sleep 1; echo b >> out/x) &"}
    wrapper = CONTAINER.replace("--proc", "--tmpfs")
    tasks = make_tasks(commands, wrapper=wrapper)
    tasks += make_tasks({"daemon": "touch out/x; sleep 600 &"}, wrapper=wrapper, background_timeout=1)
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"writer/x": "a\nb\n"}
    assert get_exit(cluster, "daemon")["outcome"] == "background_timeout"


def test_resume_recomputes_a_result_whose_writer_was_killed(cluster, tmp_path, results):
    commands = {"t": f"echo a > out/x; ({make_wait_command(tmp_path / 'resumed')}; echo b >> out/x) &"}
    cluster.run("run", cluster.write_job(make_tasks(commands, background="kill")), "--results", results)
    (tmp_path / "resumed").touch()
    cluster.run("run", cluster.write_job(make_tasks(commands)), "--results", results, "--resume")
    assert read_tree(results) == {"t/x": "a\nb\n"}


@pytest.mark.parametrize(
    ("keys", "expected_text"),
    [({"background": "no"}, 'must be "wait", "unchecked" or "kill"'), ({"background_timeout": 0}, "must be positive")],
)
def test_invalid_background_key_is_refused(stopped_cluster, keys, expected_text):
    job = stopped_cluster.write_job(make_tasks({"t": "true"}, **keys))
    assert expected_text in stopped_cluster.run("validate", job, exit_code=2).stderr


def test_writer_that_does_not_finish_fails_the_attempt_by_name(start_cluster, tmp_path, results):
    commands = {
        "open": "(sleep 601; echo a) > out/x &",
        "open-program": "tail -f /dev/null > out/x &",
        "missing": "sleep 602 &",
        "directory": "mkdir -p out/x/y; (sleep 603; echo a) > out/x/y/z &",
        "endless": "sh -c 'while :; do date >> out/x; sleep 0.2; done' &",
        "mapped": f'echo a > out/x; {sys.executable} -c "{MAPPING_WRITER}" &',
        "crashed": "sh -c 'echo a; sleep 2; kill -KILL $$' > out/x &",
        "failed": "echo a | tee >(exec > out/x; cat; sleep 4; exit 1) > /dev/null",
    }
    expected_patterns = {
        "open": r"\(sleep 601\).* running\. If",
        "open-program": r"\(tail -f /dev/null\).* running\. If",
        "missing": r"\(sleep 602\).* running\. If",
        "directory": r"\(sleep 603\).* running\. If",
        "endless": r"\((sh -c while|sleep|date).*\).* running\. If",
        "mapped": r"import ctypes.* running\. If",
        "crashed": r"^an output may be incomplete: .* killed by signal 9",
        "failed": r"^an output may be incomplete: .* exited with code 1",
    }
    cluster = start_cluster(worker_count=1, cpus=2 * len(commands))
    job = write_job_with_overlays(cluster, commands, background_timeout="10s")
    cluster.run("run", job, "--results", results, exit_code=1)
    assert read_tree(results) == {}
    for name, pattern in expected_patterns.items():
        for task in (name, f"{name}-overlay"):
            assert re.search(pattern, get_exit(cluster, task)["message"]), task


def test_writer_that_crashes_right_after_the_command_fails_the_attempt(start_cluster, results):
    command = "(echo a; while [ -e /proc/$$/cwd ]; do sleep 0.01; done; sleep 0.1; kill -SEGV $BASHPID) > out/x &"
    # A worker that is delayed sees the crash before the command's exit, so one failure among several tasks suffices.
    tasks = make_tasks({f"t{index}": command for index in range(6)})
    cluster = start_cluster(worker_count=1, cpus=1)
    process = cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert "killed by signal 11" in process.stderr


def test_container_outlives_the_writers_of_its_command(start_cluster, results):
    commands = {
        "substituted": "echo a b | tee >( (sleep 1; cat) > out/x) > /dev/null",
        "open": "(echo a; sleep 7; echo b) > out/x &",
        "piped": "echo a > out/x; echo b > >(read -r line; sleep 7; echo $line >> out/x)",
        "busy": "echo a > out/x; (until ((SECONDS > 19)); do :; done; echo b >> out/x) &",
        "ended-loop": "while :; do echo a b; sh -c 'touch started; exec sleep 3'; done > out/x & "
        f"{make_wait_command(Path('started'))}; kill $!",
        "piped-loop": "exec > >(sort > out/x); while :; do echo a b; sh -c 'touch started; exec sleep 3'; done & "
        f"{make_wait_command(Path('started'))}; kill $!",
        "detached": f"echo a > out/x; OUTPUT=$PWD/out/x {sys.executable} -c 'from subprocess import *; "
        """Popen("sleep 2; echo b >> $OUTPUT", shell=True, cwd="/", stdout=DEVNULL, stderr=DEVNULL, """
        "start_new_session=True)'",
        "closed-descriptors": f"echo a > out/x; cd out; {sys.executable} -c "
        """'import subprocess; subprocess.Popen("sleep 2; echo b >> x", shell=True)'""",
        "other-directory": f"{sys.executable} -c 'from subprocess import *; "
        """Popen("echo a; sleep 2; echo b", shell=True, cwd="/", stdout=open("out/x", "w"), stderr=DEVNULL)'""",
        "absolute-path": f"echo a > out/x; OUTPUT=$PWD/out/x {sys.executable} -c "
        """'import subprocess; subprocess.Popen("sleep 2; echo b >> $OUTPUT", shell=True, cwd="/")'""",
        "appending": "echo a > out/x; (until ((SECONDS > 19)); do echo >> out/x; sleep 1; done; echo b >> out/x) &",
    }
    tasks = make_tasks({**commands, "failed": "sleep 600 > out/x & exit 3"}, wrapper=CONTAINER)
    surviving_commands = {f"{name}-surviving": command for name, command in commands.items()}
    tasks += make_tasks(surviving_commands, wrapper=SURVIVING_CONTAINER)
    cluster = start_cluster(worker_count=1, cpus=len(tasks))
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert {path: text.split() for path, text in read_tree(results).items()} == {
        f"{name}/x": ["a", "b"] for name in commands | surviving_commands
    }
    assert cluster.get_json("logs", 1, "failed")["last_report"]["exit"]["exit_code"] == 3


def test_timeout_covers_background_writer(start_cluster, tmp_path, results):
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks({"t": f"({make_wait_command(tmp_path / 'never')}) > out/x &"}, timeout="1s")
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert cluster.get_json("logs", 1, "t")["last_report"]["exit"]["outcome"] == "timeout"
