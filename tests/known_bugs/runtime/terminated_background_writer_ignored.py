"""A background writer that SIGTERM ends leaves a truncated output with exit code 0.

The signal comes from outside the task, as from earlyoom or an administrator, 2 s after the command has exited. SIGHUP,
SIGINT, SIGPIPE and exit codes such as 130 and 150 are ignored as well. With --control, the signal is SIGKILL, after
which the task runs again.
"""

import os
import signal
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until

LINE_COUNT = 50

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    id_path = cluster.directory / "writer.pid"
    client = cluster.start_job(f"""
[tasks.produce]
outputs = ["lines"]
results = ["lines"]
command = '''
copy_slowly() {{ echo $BASHPID > {id_path}; while read -r line; do echo "$line"; sleep 0.1; done; }}
seq {LINE_COUNT} | tee >(copy_slowly > out/lines) > /dev/null
'''
""")
    writer_id = int(wait_until(lambda: id_path.exists() and id_path.read_text(), 30, "the writer's start"))
    time.sleep(2)
    os.kill(writer_id, signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    exit_code = client.wait(120)
    print(cluster.read_log("job"))
    result_path = cluster.directory / "job-results/produce/lines"
    line_count = len(result_path.read_text().splitlines()) if result_path.exists() else None
exit_with_verdict(
    exit_code == 0 and line_count != LINE_COUNT,
    f"run exited with {exit_code}, and the result has {line_count} of {LINE_COUNT} lines",
)
