"""Uploads and result downloads restart from byte 0, so periodic connection resets prevent them for ever.

A proxy before the worker's data port resets each connection after 8 MB, and the file has 20 MB. With --control, it
resets nothing.

Duration: 130 s
"""

import os

from harness import IS_CONTROL, Cluster, becomes_true, run_scenario, start_proxied_worker

SIZE_BYTES = 20_000_000
TIMEOUT_S = 65
JOBS = {
    "upload": 'files.reads = "reads"\n[tasks.count]\ninputs = ["files/reads"]\ncommand = "wc -c in/files/reads"\n',
    "download": (
        f'[tasks.write]\noutputs = ["bam"]\nresults = ["bam"]\ncommand '
        f'= "head -c {SIZE_BYTES} /dev/urandom > out/bam"\n'
    ),
}


def check_transfers():
    problems = []
    for name, job_text in JOBS.items():
        with Cluster(worker_count=0) as cluster:
            proxy = start_proxied_worker(cluster, "worker-0", reset_after_bytes=None if IS_CONTROL else 8_000_000)
            cluster.wait_for_workers(1)
            (cluster.directory / "reads").write_bytes(os.urandom(SIZE_BYTES))
            cluster.write_file("job.toml", job_text)
            run = cluster.start_process("run", "run", "job.toml", "--results", "out")
            if not becomes_true(lambda run=run: run.poll() is not None, TIMEOUT_S):
                problems.append(
                    f"the {name} of {SIZE_BYTES} bytes is unfinished after {TIMEOUT_S} s, {proxy.reset_count} "
                    f"resets and {proxy.forwarded_bytes} forwarded bytes"
                )
            print(cluster.read_file("run.log")[-500:])
    return "; ".join(problems)


run_scenario(check_transfers)
