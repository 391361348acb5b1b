"""One stop can deliver several signals, which must not count as the user's second signal."""

import signal
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, wait_until


def start_busy_worker(cluster, tmp_path, gate):
    cluster.launchers["worker"] = ["env", "--default-signal=HUP,INT"]
    worker = cluster.start_worker("--drain-timeout", "10m", name="worker")
    job_id = cluster.submit([{"name": "t", "command": f"touch {tmp_path}/started; {make_wait_command(gate)}"}])
    wait_until((tmp_path / "started").exists)
    return worker.process, job_id


@pytest.mark.parametrize("duplicate", [signal.SIGHUP, signal.SIGINT])
def test_simultaneous_signals_do_not_end_the_drain(start_cluster, tmp_path, duplicate):
    cluster, gate = start_cluster(0), tmp_path / "gate"
    process, job_id = start_busy_worker(cluster, tmp_path, gate)
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "State:\tT" in Path(f"/proc/{process.pid}/status").read_text(), "the worker is stopped")
    for signal_number in (signal.SIGTERM, duplicate, signal.SIGCONT):
        process.send_signal(signal_number)
    wait_until(lambda: "draining after a signal" in cluster.read_log("worker"))
    gate.touch()
    assert process.wait(TIMEOUT_SECONDS) == 0
    assert cluster.get_tasks(job_id)["t"]["state"] == "finished"


def test_later_signal_ends_the_drain(start_cluster, tmp_path):
    cluster, gate = start_cluster(0), tmp_path / "gate"
    process, job_id = start_busy_worker(cluster, tmp_path, gate)
    wait_until(lambda: process.terminate() or process.poll() is not None, "a repeated SIGTERM ends the worker")
    assert process.returncode == 1
    wait_until(lambda: "a second signal ended the drain" in cluster.read_log("worker"))
    gate.touch()
    cluster.start_worker(name="worker")
    cluster.wait_for_task(job_id, "t", "finished")
