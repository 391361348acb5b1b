"""A scheduler writes a snapshot of over 2 GiB, deletes the journal before it, and cannot restore it.

The scheduler retains up to 4 MiB of failure reports for each of 1,000 ended jobs. Its snapshot is parsed as one
Protocol Buffers message, whose size is limited to 2 GiB. This script runs JOB_COUNT small jobs that fail, submits one
more job, and restarts the scheduler with SIGTERM. Expected: the scheduler starts and still has that job.

--control runs the same jobs with `retries = 0`, which keeps the snapshot below 2 GiB.
A large --snapshot-interval during those jobs only saves disk writes: with the default, the scheduler rewrites the whole
snapshot after each 16 MiB. The later starts have the default. Needs about 5 GB under $TMPDIR and 10 GB of memory.

Duration: 130 s
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, wait_until

IS_CONTROL = "--control" in sys.argv
JOB_COUNT = 520
OUTPUTS = ", ".join(f'"{index}{"o" * 200}"' for index in range(18))
# Each attempt prints 4 KB to both streams, and fails because it writes no output.
FAILING_JOB = f"""
axes.sample = {[f"S{index}" for index in range(70)]}
[tasks.align]
for = ["sample"]
retries = {0 if IS_CONTROL else 2}
outputs = [{OUTPUTS}]
env = {{ OPTIONS = "{"x" * 3900}" }}
command = ["/bin/sh", "-c", "printf %4000s; printf %4000s >&2 # {"x" * 3800}"]
"""


def get_snapshot_bytes(cluster):
    try:
        return max(
            (path.stat().st_size for path in (cluster.directory / "state/journal").glob("snapshot-*")), default=0
        )
    except FileNotFoundError:
        return 0


def main():
    with Cluster(["--snapshot-interval", "4GiB"]) as cluster:
        cluster.start_scheduler()
        cluster.start_worker("worker", "--cpus", "32")
        cluster.wait_for_workers("worker")
        cluster.write_file("failing.toml", FAILING_JOB)
        start_time = time.monotonic()
        with ThreadPoolExecutor(8) as pool:
            exit_codes = set(
                pool.map(lambda _: cluster.run_command("run", "failing.toml").returncode, range(JOB_COUNT))
            )
        print(f"{JOB_COUNT} jobs ended with exit_codes={exit_codes} after {time.monotonic() - start_time:.0f} s")
        cluster.scheduler.terminate()
        cluster.scheduler.wait(60)
        cluster.scheduler_options = []
        cluster.start_scheduler()
        wait_until(lambda: get_snapshot_bytes(cluster), 90, "a snapshot")
        cluster.wait_for_workers("worker")
        cluster.write_file(
            "live.toml", '[tasks.call]\noutputs = ["vcf"]\nresults = ["vcf"]\ncommand = "echo 1 > out/vcf"\n'
        )
        job_id = cluster.query_json("submit", "live.toml")["id"]
        wait_until(lambda: cluster.query_json("status", job_id)["state"] == "collecting", 30, "the saved result")
        cluster.scheduler.terminate()
        print(f"job {job_id} has a saved result; the scheduler stopped with exit_code={cluster.scheduler.wait(60)}")
        print(
            f"snapshot_bytes={get_snapshot_bytes(cluster):,}; journal files:",
            sorted(path.name for path in (cluster.directory / "state/journal").iterdir()),
        )

        for start_index in range(2):
            cluster.start_scheduler()
            wait_until(
                lambda: (
                    cluster.scheduler.poll() is not None
                    or cluster.read_log("scheduler").count("restored journal_position") > 2
                ),
                60,
                "the restart",
            )
            if cluster.scheduler.poll() is None:
                break
            print(
                f"start {start_index + 1}: exit_code={cluster.scheduler.returncode}:",
                cluster.read_log("scheduler").splitlines()[-1],
            )
        else:
            print(f"BUG: the scheduler cannot restore its own snapshot, so job {job_id} and its result are lost")
            return 1
        exit_code = cluster.run_command("collect", job_id, "--results", "results").returncode
        print(f"OK: the scheduler restarted, and collect ended with exit_code={exit_code}")
        return 0


sys.exit(main())
