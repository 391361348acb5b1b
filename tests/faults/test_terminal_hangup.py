"""A terminal that closes sends SIGHUP twice to a worker in its foreground."""

import signal
from contextlib import closing
from pathlib import Path

from harness import TIMEOUT_SECONDS, Cluster, make_wait_command, wait_until


def test_second_hangup_does_not_end_the_drain(tmp_path, gate):
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.start_scheduler()
        cluster.launchers["worker"] = ["env", "--default-signal=HUP"]
        worker = cluster.start_worker("--drain-timeout", "10m", name="worker")
        job_id = cluster.submit([{"name": "t", "command": f"touch {tmp_path}/started; {make_wait_command(gate)}"}])
        wait_until((tmp_path / "started").exists)
        status_path = Path(f"/proc/{worker.process.pid}/status")
        for _ in range(2):
            worker.process.send_signal(signal.SIGHUP)
            wait_until(lambda: "ShdPnd:\t0000000000000000" in status_path.read_text(), "the worker takes the signal")
        gate.touch()
        assert worker.process.wait(TIMEOUT_SECONDS) == 0
        assert cluster.get_tasks(job_id)["t"]["state"] == "finished"
