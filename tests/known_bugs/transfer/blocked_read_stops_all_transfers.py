"""Reads of one file block. Each retry of the collector blocks one more disk thread, until no transfer works.

strace delays only the reads of that file, as a bad sector would. After 90 s, another job uploads a file of one byte.
--control: the collector is stopped after its first request, so only one read is blocked.

Duration: 140 s
"""

import subprocess
import sys
import time
from pathlib import Path

from transfer_cluster import IS_CONTROL, Cluster, evict_cached_pages, report_verdict, wait_until


def main():
    with Cluster() as cluster:
        worker = cluster.start_worker("worker")
        cluster.wait_for_workers(1)
        job = cluster.write_job(
            [{"name": "task", "outputs": ["o"], "results": ["o"], "command": "head -c 5M /dev/urandom > out/o"}]
        )
        cluster.run_command("submit", job).check_returncode()
        assert wait_until(lambda: cluster.query_json("status", 1)["state"] == "collecting", 20)
        evict_cached_pages(cluster.directory / "worker" / "jobs")
        (replica,) = (cluster.directory / "worker" / "jobs" / "1").glob("0.1.*")
        thread_ids = [
            path.name
            for path in Path(f"/proc/{worker.pid}/task").iterdir()
            if (path / "comm").read_text().strip() == "data-disk"
        ]
        cluster.processes.insert(
            0,
            subprocess.Popen(
                [
                    "strace",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-P",
                    replica,
                    "-e",
                    "trace=pread64",
                    "-e",
                    "inject=pread64:delay_enter=600s",
                    *(f"-p{thread_id}" for thread_id in thread_ids),
                ]
            ),
        )
        time.sleep(1)
        collector = cluster.start_process("collect", "collect", 1, "--results", "results1")
        time.sleep(3)
        assert collector.poll() is None, "the read was not blocked; TMPDIR must not be a tmpfs"
        if IS_CONTROL:
            collector.kill()
        time.sleep(87)
        (cluster.directory / "file").write_text("x")
        job = cluster.write_job(
            [{"name": "task", "inputs": ["files/file"], "command": "true"}], name="second", files={"file": "file"}
        )
        client = cluster.start_process("run", "run", job, "--results", "results2")
        wait_until(lambda: client.poll() is not None, 45)
        exit_code = client.poll()
        print(cluster.read_log("run").splitlines()[-1])
        state = cluster.query_json("workers")[0]["state"]
    return report_verdict(exit_code != 0, f"the second job has exit_code={exit_code}; the worker is {state}")


if __name__ == "__main__":
    sys.exit(main())
