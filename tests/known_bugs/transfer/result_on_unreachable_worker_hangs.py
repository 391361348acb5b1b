"""A job never ends if a result lies on a worker whose data port is closed, and its task takes longer than 15 s.

The worker `blocked` advertises a port that refuses connections, as behind a firewall. Two other workers are healthy.
The scheduler excludes `blocked` for 15 s and starts the task elsewhere. When the exclusion ends, it cancels that rerun,
and never tries to copy or recompute the result again.
--control: the task takes 5 s, so its rerun ends within the exclusion.

Duration: 160 s
"""

import socket
import sys
import time

from transfer_cluster import IS_CONTROL, Cluster, report_verdict, wait_until

TIMEOUT_SECONDS = 160


def main():
    task_seconds = 5 if IS_CONTROL else 20
    with Cluster() as cluster, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        cluster.start_worker("blocked", "--advertise", f"127.0.0.1:{closed_port.getsockname()[1]}")
        cluster.wait_for_workers(1)
        starts = cluster.directory / "starts"
        job = cluster.write_job(
            [
                {
                    "name": "task",
                    "outputs": ["o"],
                    "results": ["o"],
                    "command": f"echo $HANDOFF_WORKER >> {starts}; sleep {task_seconds}; echo 1 > out/o",
                }
            ]
        )
        start_time = time.monotonic()
        client = cluster.start_process("run", "run", job, "--results", "results")
        assert wait_until(starts.exists, 20)
        cluster.start_worker("healthy1")
        cluster.start_worker("healthy2")
        wait_until(lambda: client.poll() is not None, TIMEOUT_SECONDS)
        seconds = time.monotonic() - start_time
        state = cluster.query_json("status", 1)["state"]
        print(
            cluster.read_log("scheduler"),
            cluster.run_command("events", 1).stdout,
            cluster.run_command("workers").stdout,
            sep="",
        )
        workers = starts.read_text().split()
    return report_verdict(state != "finished", f"state={state} after {seconds:.0f} s, with attempts on {workers}")


if __name__ == "__main__":
    sys.exit(main())
