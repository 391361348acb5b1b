"""An S3 server that has accepted a DELETE in time, and executes it long afterwards, removes a file of a later job.

The signature of the request has expired by then, but the server has checked it on arrival. Only the next resume
notices the missing file. With --control, the server executes the request at once, and only its reply is lost.

Requires: minio
Duration: 10 s
"""

import threading

from faulty_proxy import RequestHandler
from scenario import IS_CONTROL, make_task, run_scenario
from storage_support import start_bucket

KEY = "out/t/x/a"


def show_bug(cluster):
    bucket = start_bucket(cluster)
    is_accepted = threading.Event()

    class StallingHandler(RequestHandler):
        def forward_request(self, body, action):
            if self.command != "DELETE" or not self.path.endswith(KEY) or is_accepted.is_set():
                return super().forward_request(body, action)
            is_accepted.set()
            if IS_CONTROL:
                bucket.delete_object(KEY)
            self.close_connection = True

    bucket.proxy.RequestHandlerClass = StallingHandler
    cluster.start_scheduler()
    cluster.start_worker()
    for name in ("a", "b", "a"):
        job = cluster.write_job([make_task("t", f"mkdir out/x; echo $HANDOFF_JOB_ID | tee out/x/{name} out/x/c")])
        cluster.run("run", job, "--results", f"{bucket.url}/out", "--resume")
    if is_accepted.is_set() and not IS_CONTROL:
        bucket.delete_object(KEY)
    if (tree := bucket.read_tree("out/")) != {"t/x/a": "3\n", "t/x/c": "3\n"}:
        return f"a DELETE of job 2 has reduced the confirmed result of job 3 to {tree}"


run_scenario(show_bug)
