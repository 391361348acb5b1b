"""A scheduler restart drops bytes from the middle of a result, with exit code 0.

SIGSTOP ends a blocked write(2) to a pipe with a short count. `python3 -u`, or any Python with PYTHONUNBUFFERED=1,
discards the rest of that write without an error. With --control, the scheduler keeps running.
"""

import sys
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until

RECORD_COUNT = 150
RECORD_BYTES = 100_000

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    started_path = cluster.directory / "started"
    (cluster.directory / "produce.py").write_text(
        f"for index in range({RECORD_COUNT}):\n    print('>contig%d' "
        f"% index)\n    print('ACGT' * {RECORD_BYTES // 4})\n"
    )
    (cluster.directory / "consume.py").write_text(
        "import sys, time\nfor line in sys.stdin:\n    sys.stdout.write(line)\n    time.sleep(0.05)\n"
    )
    client = cluster.start_job(f"""
[files]
"produce.py" = "produce.py"
"consume.py" = "consume.py"

[tasks.contigs]
inputs = ["files/*"]
outputs = ["contigs.fa"]
results = ["contigs.fa"]
command = '''
touch {started_path}
{sys.executable} -u in/files/produce.py | {sys.executable} in/files/consume.py > out/contigs.fa
'''
""")
    wait_until(started_path.exists, 30, "the task's start")
    if not IS_CONTROL:
        cluster.scheduler.kill()
        time.sleep(12)  # Longer than the lease, so the supervisor pauses the task.
        cluster.start_scheduler()
    exit_code = client.wait(120)
    print(cluster.read_log("job"))
    result_path = cluster.directory / "job-results/contigs/contigs.fa"
    size_bytes = result_path.stat().st_size if result_path.exists() else None
expected_bytes = sum(len(f">contig{index}\n") + RECORD_BYTES + 1 for index in range(RECORD_COUNT))
exit_with_verdict(
    exit_code == 0 and size_bytes != expected_bytes,
    f"run exited with {exit_code}, and the result has {size_bytes} of {expected_bytes} bytes",
)
