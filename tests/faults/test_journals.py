"""Journals that are torn, damaged, empty, foreign or older than the workers' state."""

import re
import shutil
import time

import pytest
from check_history import check_history
from fault_cluster import LEASE_SECONDS, LONG_LEASE_SECONDS, MEGABYTE, pin_task
from harness import make_wait_command, wait_until
from history import SCHEDULER


@pytest.fixture
def saved_directory(cluster, workload, gate, tmp_path):
    """Kills the scheduler after a commit and an acknowledged put, and returns a copy of its state directory.

    Copies from before the job (older) and of another cluster (foreign) are beside it.
    """
    cluster.kill_scheduler()
    cluster.state_directory.rename(tmp_path / "foreign")
    cluster.start_scheduler()
    cluster.add_worker("worker")
    # The scheduler runs, so a copy of the synced position could be ahead of that of the segment.
    shutil.copytree(cluster.state_directory, tmp_path / "older", ignore=shutil.ignore_patterns("synced-position"))
    outputs = workload.add_task("producer", outputs={"x": MEGABYTE}, is_random=True)
    command = f"echo saved | handoff put x -; touch {gate}.put; {make_wait_command(gate)}; ! handoff put x /dev/null"
    put_outputs = workload.add_task("putter", outputs, command=f"test $HANDOFF_ATTEMPT = 1; {command}")
    workload.add_task("put-reader", put_outputs, {}, command="grep -x saved in/putter/x")
    workload.add_task("consumer", outputs, is_result=True, **pin_task(1))
    cluster.submit_workload(workload)
    wait_until(gate.with_suffix(".put").exists)
    cluster.kill_scheduler()
    return shutil.copytree(cluster.state_directory, tmp_path / "saved")


def replace_state(cluster, directory):
    shutil.rmtree(cluster.state_directory)
    shutil.copytree(directory, cluster.state_directory)


def finish_without_reruns(cluster, workload, gate):
    cluster.start_scheduler()
    gate.touch()
    cluster.add_worker("last", shape=1)
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"producer": 1, "consumer": 1}
    cluster.check_promises()


def read_segment(cluster):
    """Returns the path of the only segment and its bytes without the preallocated zeros."""
    [path] = (cluster.state_directory / "journal").glob("segment-*")
    return path, path.read_bytes().rstrip(b"\0")


def run_failing_scheduler(cluster):
    options = ["--state-directory", cluster.state_directory, f"--lease={LEASE_SECONDS}s"]
    return cluster.run("scheduler", *options, exit_code=1).stderr


@pytest.mark.parametrize("tail", [b"", bytes(100_000), b"\x01\x02\x03", bytes(5000) + b"torn" * 1000], ids=len)
def test_acknowledged_put_survives_a_damaged_unsynced_tail(cluster, workload, gate, saved_directory, tail):
    path, records = read_segment(cluster)
    path.write_bytes(records + bytes(32) + tail)  # The last record may itself end with zeros.
    finish_without_reruns(cluster, workload, gate)


def test_damage_before_the_tail_names_the_offset(cluster, workload, gate, saved_directory):
    path, records = read_segment(cluster)
    middle = len(records) // 2
    path.write_bytes(damaged := records[:middle] + bytes(40) + records[middle + 40 :])
    offset = re.search(r"offset[ =](\d+)", run_failing_scheduler(cluster))
    assert offset and 0 < int(offset[1]) < middle + 40
    assert path.read_bytes() == damaged
    replace_state(cluster, saved_directory)
    finish_without_reruns(cluster, workload, gate)


@pytest.mark.parametrize("kind", ["older", "truncated"])
def test_older_journal_stops_the_scheduler_and_deletes_nothing(cluster, workload, gate, saved_directory, kind):
    if kind == "older":
        replace_state(cluster, saved_directory.with_name("older"))
    else:
        path, records = read_segment(cluster)
        path.write_bytes(records[: len(records) // 2])
    for _ in range(2):  # A supervisor such as systemd starts it again.
        assert "--reset" in run_failing_scheduler(cluster)
    assert cluster.find_files("worker", MEGABYTE)
    replace_state(cluster, saved_directory)
    finish_without_reruns(cluster, workload, gate)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_older_journal_is_detected_after_it_has_grown(cluster, workload, gate, saved_directory, is_restarted):
    replace_state(cluster, saved_directory.with_name("older"))
    cluster.control_links["worker"].is_refusing = True
    cluster.start_scheduler()
    for _ in range(20):
        cluster.run("cancel", cluster.submit([{"name": "task", "command": "true"}]))
    if is_restarted:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    cluster.begin_fault("kill", SCHEDULER)
    cluster.control_links["worker"].release()
    assert cluster.wait_for_exit(SCHEDULER) == 1
    cluster.control_links["worker"].is_refusing = True
    assert "outdated copy" in run_failing_scheduler(cluster)  # Without the worker's evidence.
    cluster.control_links["worker"].release()
    replace_state(cluster, saved_directory)
    finish_without_reruns(cluster, workload, gate)


def test_older_journal_reuses_no_job_id_while_a_worker_is_slow(cluster, workload, gate, saved_directory):
    replace_state(cluster, saved_directory.with_name("older"))
    cluster.control_links["worker"].is_refusing = True
    cluster.start_scheduler(f"--lease={LONG_LEASE_SECONDS}s")
    cluster.begin_fault("kill", SCHEDULER)
    submit = cluster.spawn("submit", "submit", "--array", "1", "--", "true")
    time.sleep(LONG_LEASE_SECONDS / 4)
    cluster.control_links["worker"].release()
    assert cluster.wait_for_exit(SCHEDULER) == 1
    assert submit.poll() is None, cluster.read_log("submit")


def test_older_journal_waits_the_whole_loss_timeout_for_an_absent_worker(cluster, saved_directory):
    replace_state(cluster, saved_directory.with_name("older"))
    cluster.control_links["worker"].is_refusing = True
    restart_time = time.monotonic()
    cluster.start_scheduler()
    cluster.run("submit", "--array", "1", "--", "true")
    assert time.monotonic() >= restart_time + 1.2 * LEASE_SECONDS


@pytest.mark.parametrize("kind", ["empty", "foreign"])
def test_worker_of_another_cluster_is_refused_with_its_data_untouched(cluster, workload, gate, saved_directory, kind):
    replace_state(cluster, saved_directory.with_name("foreign"))
    if kind == "empty":
        shutil.rmtree(cluster.state_directory)
    cluster.start_scheduler()
    cluster.begin_fault("kill", SCHEDULER)
    wait_until(lambda: all("--reset" in cluster.read_log(name) for name in ("worker", SCHEDULER)))
    time.sleep(2 * LEASE_SECONDS)
    assert cluster.get_json("workers") == []
    assert cluster.find_files("worker", MEGABYTE)
    cluster.kill_scheduler()
    replace_state(cluster, saved_directory)
    finish_without_reruns(cluster, workload, gate)


def test_reset_lets_a_worker_join_another_cluster(cluster, saved_directory):
    replace_state(cluster, saved_directory.with_name("foreign"))
    cluster.start_scheduler()
    cluster.kill_worker("worker")
    assert cluster.add_worker("worker", "--reset").list_job_entries() == []
    cluster.run("run", "--array", "1-2", "--", "true")


def copy_worker_directory(cluster):
    ignored = shutil.ignore_patterns("*.socket", "bin", ".*")
    shutil.copytree(cluster.directory / "original", cluster.directory / "copy", ignore=ignored)


def test_worker_on_a_copied_directory_waits_for_the_lease_of_the_original(cluster, workload, gate):
    cluster.add_worker("original")
    workload.add_task("task", is_result=True, gate=gate)
    cluster.submit_workload(workload)
    cluster.wait_for_start("task")
    copy_worker_directory(cluster)
    with cluster.hang_process("original"):
        cluster.add_worker("copy", wait=False)
        cluster.wait_for_start("task", 2)
        time.sleep(LEASE_SECONDS / 4)
        gate.touch()
        cluster.finish_workload(workload)
    assert [item for item in check_history(cluster.load_history()) if "overlap" in item.kind] == []


def test_copy_of_a_running_worker_takes_over_only_after_that_worker_exits(cluster, workload, gate):
    cluster.add_worker("original")
    outputs = workload.add_task("first", gate=gate)
    workload.add_task("second", outputs, is_result=True)
    cluster.submit_workload(workload)
    cluster.wait_for_start("first")
    copy_worker_directory(cluster)
    cluster.add_worker("copy", wait=False)
    time.sleep(1.5 * LEASE_SECONDS)
    gate.touch()
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"first": 1, "second": 1}
    assert [worker["name"] for worker in cluster.get_json("workers")] == ["original"]
    cluster.kill_worker("original")
    cluster.run("run", "--array", "1", "--", "true")


def test_submit_after_a_restart_waits_for_a_dead_worker_only_until_it_is_lost(cluster):
    cluster.add_worker("worker")
    cluster.kill_scheduler()
    cluster.kill_worker("worker")
    start_time = time.monotonic()
    cluster.start_scheduler()
    assert cluster.submit([{"name": "task", "command": "true"}]) == 1
    assert time.monotonic() - start_time >= LEASE_SECONDS
