"""With keep_logs, only a log that the command reopens becomes a pipe, and that pipe loses no write unnoticed."""

import sys

from harness import read_tree
from test_background_processes import get_exit, make_tasks


def test_log_that_is_not_reopened_stays_a_file(start_cluster, results):
    commands = {
        "stdout": "test -f /dev/stdout; echo a >&2; echo b > /dev/stderr; echo a; echo b",
        "stderr": "test -f /dev/stderr; echo a; echo b > /dev/stdout; echo a >&2; echo b >&2",
        "both": "echo a; echo a >&2; echo b > /dev/stderr; if [ -p /dev/stderr ]; then echo b > /dev/stdout; fi",
    }
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks(commands, keep_logs=True, outputs=[], results=[])
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {f"{name}/{log}.log": "a\nb\n" for name in commands for log in ("stdout", "stderr")}
    attempt_counts = {name: task["attempt_count"] for name, task in cluster.get_tasks(1).items()}
    assert attempt_counts == {"stdout": 2, "stderr": 2, "both": 3}


def test_nonblocking_write_to_a_full_pipe_fails_the_task(start_cluster, results):
    writer = f"{sys.executable} -c 'import os, sys; os.set_blocking(2, False); os.write(2, int(sys.argv[1]) * b\"a\")'"
    commands = {"small": f": > /dev/stderr; {writer} 3", "large": f": > /dev/stderr; {writer} 1000000"}
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks(commands, keep_logs=True, outputs=[], results=[])
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert read_tree(results) == {"small/stdout.log": "", "small/stderr.log": "aaa"}
    assert "a kept log may be incomplete" in get_exit(cluster, "large")["message"]


def test_rejected_write_through_the_reopened_descriptor_fails_the_task(start_cluster, results):
    script = "import os; os.set_blocking(1, False); os.write(1, bytes(20_000_000)); os.set_blocking(1, True)"
    writer = f"{sys.executable} -c '{script}'"
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks({"t": f"{writer} > /dev/stderr"}, keep_logs=True, outputs=[], results=[])
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert "a kept log may be incomplete" in get_exit(cluster, "t")["message"]


def test_complete_log_fails_no_task(start_cluster, results):
    writer = (
        f'{sys.executable} -c \'import os, time; os.set_blocking(2, False); os.write(2, 3000 * b"a"); time.sleep(0.3); '
        "os.set_blocking(2, True)'"
    )
    copier = "head -c 2000000 /dev/zero | tr '\\0' b > text; cat text"
    commands = {"mixed": f": > /dev/stderr; {writer}; {copier} >&2", "blocking": f"{copier} > /dev/stderr"}
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks(commands, keep_logs=True, outputs=[], results=[])
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert (results / "mixed" / "stderr.log").read_text() == 3000 * "a" + 2_000_000 * "b"
    assert (results / "blocking" / "stderr.log").read_text() == 2_000_000 * "b"


def test_retry_measures_the_size_of_the_log_again(start_cluster, tmp_path, results):
    cache = tmp_path / "cache"
    copier = "dd if=/dev/zero bs=$size count=1 status=none > /dev/stderr"
    lossy_script = "import os; os.set_blocking(1, False); os.write(1, bytes(20_000_000)); os.set_blocking(1, True)"
    commands = {
        "cached": f"[ -e {cache} ] && size=1M || size=2M; touch {cache}; {copier}",
        "lossy": f"{sys.executable} -c '{lossy_script}' > /dev/stderr",
    }
    cluster = start_cluster(worker_count=1)
    tasks = make_tasks(commands, keep_logs=True, outputs=[], results=[], retries=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert (results / "cached" / "stderr.log").stat().st_size == 1 << 20
    assert "a kept log may be incomplete" in get_exit(cluster, "lossy")["message"]
