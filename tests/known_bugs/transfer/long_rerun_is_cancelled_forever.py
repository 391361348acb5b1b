"""The rerun of a long task is cancelled each time that the exclusion of its unreachable holder ends.

The worker `blocked` advertises a port that refuses connections, and holds an input of a task on a healthy worker.
Each exclusion starts the producer elsewhere, and the end of each exclusion cancels that rerun. With the default lease
and a task of 40 s, two reruns are lost. Exclusions double only up to 384 leases, or 64 minutes, so a longer task never
ends. --endless: shows that with --lease 300ms and a task of 125 s. It takes about 4 minutes.
--control: `blocked` is killed once its first exclusion has begun.

Duration: 120 s
"""

import re
import socket
import sys
import time

from transfer_cluster import IS_CONTROL, Cluster, report_verdict, wait_until

IS_ENDLESS = "--endless" in sys.argv
LEASE, RERUN_SECONDS, TIMEOUT_SECONDS = ("300ms", 125, 280) if IS_ENDLESS else ("10s", 40, 170)
LONGEST_EXCLUSION_NUMBER = 9


def main():
    with Cluster("--lease", LEASE) as cluster, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        blocked = cluster.start_worker("blocked", "--advertise", f"127.0.0.1:{closed_port.getsockname()[1]}")
        cluster.wait_for_workers(1)
        starts = cluster.directory / "starts"
        # The first attempt is short only to save time.
        job = cluster.write_job(
            [
                {
                    "name": "producer",
                    "outputs": ["o"],
                    "command": f"echo $HANDOFF_WORKER >> {starts}; [ $HANDOFF_ATTEMPT = 1 ] || sleep {RERUN_SECONDS}; "
                    "echo 1 > out/o",
                },
                {"name": "consumer", "inputs": ["producer/o"], "resources": {"license": 1}, "command": "true"},
            ]
        )
        cluster.run_command("submit", job).check_returncode()
        assert wait_until(starts.exists, 20)
        start_time = time.monotonic()
        cluster.start_worker("healthy1", "--resource", "license=1")
        cluster.start_worker("healthy2", "--resource", "license=1")

        def list_exclusions():
            return re.findall(r"worker blocked gets no tasks for (\S+):", cluster.read_log("scheduler"))

        assert wait_until(list_exclusions, 40)
        if IS_CONTROL:
            blocked.kill()
        wait_until(
            lambda: (
                "job 1 finished" in cluster.read_log("scheduler") or len(list_exclusions()) > LONGEST_EXCLUSION_NUMBER
            ),
            TIMEOUT_SECONDS - 20,
            0.5,
        )
        time.sleep(1)
        state = cluster.query_json("status", 1)["state"]
        print("exclusions:", *list_exclusions())
        print("lost workers:", cluster.read_log("scheduler").count("is lost"))
        attempt_count = len(starts.read_text().split())
    return report_verdict(
        state != "finished" or attempt_count > 2,
        f"state={state} after {time.monotonic() - start_time:.0f} s, with {attempt_count} attempts "
        "of the producer; expected 2",
    )


if __name__ == "__main__":
    sys.exit(main())
