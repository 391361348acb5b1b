"""A hard link to a replica changes neither a task's result, nor its retries, nor its disk limit."""

import pytest
from harness import make_wait_command, read_tree, wait_until
from test_inputs import MEGABYTE, make_task

WITHOUT_OVERLAY = ["env"]  # As a wrapper.


@pytest.mark.parametrize("pattern", [f"*.{2 * MEGABYTE}.*", "staged-*"], ids=["replica", "shared_copy"])
def test_write_of_another_program_reaches_no_result(start_cluster, tmp_path, results, pattern):
    cluster = start_cluster(worker_count=1)
    started, gate = tmp_path / "started", tmp_path / "gate"
    producer = {"name": "produce", "command": f"head -c {2 * MEGABYTE} <(yes) > out/x", "outputs": ["x"]}
    command = f"touch {started}; {make_wait_command(gate)}; head -c 1 in/produce/x > out/x"
    # The first reader gets a private copy.
    first = make_task("first", "touch out/x", ["produce/x"], wrapper=WITHOUT_OVERLAY, results=[])
    reader = make_task("read", command, ["produce/x", "first/x"], wrapper=WITHOUT_OVERLAY)
    job_id = cluster.submit([producer, first, reader])
    wait_until(started.exists)
    [path] = cluster.workers["worker-0"].directory.glob(f"jobs/1/{pattern}")
    with path.open("r+b") as file:
        file.write(b"n")
    gate.touch()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"read/x": "y"}


def test_failed_nonblocking_open_of_a_leased_replica_reaches_no_result(start_cluster, results):
    """The input exceeds a third of the disk limit, so the first attempt gets no copy."""
    cluster = start_cluster(worker_count=0)
    cluster.start_worker("--disk-limit", 50 * MEGABYTE)
    producer = {"name": "p", "command": "head -c 20MB /dev/zero > out/x", "outputs": ["x"], "disk": "21MB"}
    command = "truncate --size 1000 in/p/x || true; wc -c < in/p/x > out/x"
    task = make_task("t", command, ["p/x"], wrapper=WITHOUT_OVERLAY, disk="10KB")
    cluster.run("run", cluster.write_job([producer, task]), "--results", results)
    assert read_tree(results) == {"t/x": "1000\n"}
    assert {name: task["attempt_count"] for name, task in cluster.get_tasks(1).items()} == {"p": 1, "t": 2}


def test_refusal_of_a_hard_link_uses_no_retry(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    producer = {"name": "p", "command": f"head -c {2 * MEGABYTE} /dev/urandom | gzip > out/x.gz", "outputs": ["x.gz"]}
    commands = {
        "unpack": "gunzip in/p/x.gz; wc -c < in/p/x > out/x",
        "false-match": "echo 'has 1 other link' >&2; exit 1",
        "failed": "exit 1",
    }
    # The first reader gets a private copy.
    tasks = [make_task("first", "touch out/x", ["p/x.gz"], wrapper=WITHOUT_OVERLAY, results=[])]
    tasks += [make_task(name, text, ["p/x.gz", "first/x"], wrapper=WITHOUT_OVERLAY) for name, text in commands.items()]
    cluster.run("run", cluster.write_job([producer, *tasks]), "--results", results, exit_code=1)
    assert read_tree(results) == {"unpack/x": f"{2 * MEGABYTE}\n"}
    attempt_counts = {name: task["attempt_count"] for name, task in cluster.get_tasks(1).items()}
    assert attempt_counts == {"p": 1, "first": 1, "unpack": 2, "false-match": 2, "failed": 1}


def test_growth_of_a_linked_input_counts_towards_the_disk_limit(start_cluster, results):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", 40 * MEGABYTE])
    create = {"name": "create", "command": "mkdir out/d; seq 300000 > out/d/rows", "outputs": ["d"]}
    # The first reader leaves the unpacked directory, to which the second one is linked.
    check = make_task("check", "wc -l < in/create/d/rows > out/x", ["create/d"], wrapper=WITHOUT_OVERLAY)
    command = "chmod u+w in/create/d/rows; head -c 60MB /dev/zero >> in/create/d/rows; exec sleep 600"
    update = make_task("update", command, ["create/d", "check/x"], wrapper=WITHOUT_OVERLAY)
    cluster.run("run", cluster.write_job([create, check, update]), "--results", results, exit_code=1)
    assert cluster.get_json("logs", 1, "update")["last_report"]["exit"]["outcome"] == "disk_full"


def test_message_about_a_link_keeps_the_retries_without_room_for_copies(start_cluster, results):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", 40 * MEGABYTE])
    producer = {"name": "p", "command": f"head -c {24 * MEGABYTE} /dev/urandom > out/x", "outputs": ["x"]}
    message = "echo 'tar: run.log: file changed as we read it' >&2"
    commands = {"transient": f"{message}; [ $HANDOFF_ATTEMPT = 3 ]; echo a > out/x", "failed": f"{message}; exit 1"}
    tasks = [
        make_task(name, text, ["p/x"], wrapper=WITHOUT_OVERLAY) | {"retries": 1} for name, text in commands.items()
    ]
    cluster.run("run", cluster.write_job([producer, *tasks]), "--results", results, exit_code=1)
    assert read_tree(results) == {"transient/x": "a\n"}
    assert cluster.get_tasks(1)["failed"]["attempt_count"] == 3
