"""A result that is being synced during a scheduler restart never gets a second copy or a rerun.

Its worker advertises a port that refuses connections, so the job never ends. strace delays that worker's syncs by 1.5
s.
--control: the scheduler is not restarted.

Duration: 100 s
"""

import socket
import subprocess
import sys
import time

from transfer_cluster import IS_CONTROL, Cluster, report_verdict, wait_until


def main():
    with Cluster() as cluster, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        worker = cluster.start_worker("blocked", "--advertise", f"127.0.0.1:{closed_port.getsockname()[1]}")
        cluster.wait_for_workers(1)
        cluster.processes.insert(
            0,
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-e",
                    "trace=fsync,fdatasync",
                    "-e",
                    "inject=fsync,fdatasync:delay_enter=1500ms",
                    "-p",
                    str(worker.pid),
                ]
            ),
        )
        time.sleep(1)
        marker = cluster.directory / "written"
        job = cluster.write_job(
            [
                {
                    "name": "task",
                    "outputs": ["o"],
                    "results": ["o"],
                    "command": f"head -c 1M /dev/zero > out/o; touch {marker}",
                }
            ]
        )
        client = cluster.start_process("run", "run", job, "--results", "results")
        assert wait_until(marker.exists, 20)
        time.sleep(0.7)
        if not IS_CONTROL:
            cluster.scheduler.kill()
            cluster.scheduler.wait()
            cluster.start_scheduler()
        cluster.start_worker("healthy1")
        cluster.start_worker("healthy2")
        wait_until(lambda: client.poll() is not None, 100)
        status = cluster.query_json("status", 1)
    return report_verdict(
        status["state"] != "finished", f"state={status['state']} after {status['elapsed_seconds']:.0f} s"
    )


if __name__ == "__main__":
    sys.exit(main())
