"""`> /dev/stderr` and `-o /dev/stdout` erase the earlier content of the logs that keep_logs delivers.

With --control, the command writes to the same streams through their descriptors.
"""

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

stdout_redirection, stderr_redirection = (">&1", ">&2") if IS_CONTROL else ("> /dev/stdout", "> /dev/stderr")
with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    client = cluster.run_job(f"""
[tasks.step]
keep_logs = true
command = '''
seq 1000; seq 1000 >&2
echo done {stdout_redirection}
echo done {stderr_redirection}
'''
""")
    line_counts = [
        len((cluster.directory / "job-results/step" / name).read_text().splitlines())
        for name in ("stdout.log", "stderr.log")
    ]
exit_with_verdict(
    line_counts != [1001, 1001],
    f"run exited with {client.returncode}, and stdout.log and stderr.log have {line_counts} of 1001 lines",
)
