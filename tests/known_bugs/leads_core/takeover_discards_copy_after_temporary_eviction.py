"""After one temporary eviction, a takeover discards the surviving copy of a `rerun = "never"` output.

Promise: docs/resume.md: "One copy suffices for the takeover", unless "the second one lacks space".
Another job evicts one of the two copies of a held rerun = "never" output and finishes, so both disks have space again.
The resume must take over the surviving copy. --control loses the same copy with the worker's directory instead.
"""

import shutil
import time

from cluster import IS_CONTROL, Cluster, exit_with_verdict

SIZE_BYTES = 30000000
WORKER_OPTIONS = {
    "w0": ["--cpus", 1, "--disk-limit", "200MB", "--resource", "gpu=1"],
    "w1": ["--cpus", 1, "--disk-limit", "200MB"],
}

with Cluster() as cluster:
    cluster.start_scheduler()
    for name, options in WORKER_OPTIONS.items():
        cluster.start_worker(name, *options)
    cluster.wait_for_workers(*WORKER_OPTIONS)

    def run_job(analyze_command):
        job_path = cluster.write_file(
            "job.toml",
            f"""
hold_on_failure = "24h"

[tasks.acquire]
rerun = "never"
outputs = ["raw"]
command = "echo start >> {cluster.directory}/starts; head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.analyze]
inputs = ["acquire/raw"]
outputs = ["n"]
results = ["n"]
retries = 0
command = "{analyze_command}"
""",
        )
        return cluster.run_command("run", job_path, "--results", "results", "--resume")

    run_job("exit 1")
    if IS_CONTROL:
        cluster.kill_worker("w0")
        time.sleep(1)
        shutil.rmtree(cluster.directory / "w0")
        cluster.start_worker("w0", *WORKER_OPTIONS["w0"])
        cluster.wait_for_workers("w0")
    else:
        other_path = cluster.write_file(
            "other.toml", '[tasks.other]\ndisk = "175MB"\nresources = { gpu = 1 }\ncommand = "true"\n'
        )
        print("the other job's exit code:", cluster.run_command("run", other_path).returncode)
    time.sleep(5)
    copy_counts = {name: len(cluster.list_replica_files(name, SIZE_BYTES)) for name in WORKER_OPTIONS}
    print("copies before the resume:", copy_counts)
    assert sum(copy_counts.values()) >= 1, f"copy_counts={copy_counts}, expected a surviving copy"
    print(run_job("wc -c < in/acquire/raw > out/n").stderr)
    start_count = cluster.count_lines("starts")

exit_with_verdict(
    start_count != 1,
    f"the takeover discarded the surviving copy; start_count={start_count}, expected 1",
    "the resume took over the surviving copy",
)
