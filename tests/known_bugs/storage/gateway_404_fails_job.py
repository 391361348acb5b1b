"""A storage outage of 2 s fails a job if the gateway in front of the bucket answers it with a bare 404.

A reverse proxy does so while it has no route to a restarting server. Such a reply has no S3 error code, but counts as
a missing key, so an import uses its three attempts within milliseconds.

With --control, the gateway answers with 503.

Requires: minio
Duration: 10 s
"""

import time

from faulty_proxy import RequestHandler
from scenario import IS_CONTROL, make_task, run_scenario, wait_for_job_end, wait_until
from storage_support import start_bucket

outage_end_time = 0.0


class GatewayHandler(RequestHandler):
    def forward_request(self, body, action):
        if time.monotonic() >= outage_end_time:
            return super().forward_request(body, action)
        self.send_reply(503 if IS_CONTROL else 404, {"content-type": "text/plain"}, b"no route\n")


def show_bug(cluster):
    global outage_end_time
    bucket = start_bucket(cluster)
    bucket.proxy.RequestHandlerClass = GatewayHandler
    job = [{"files": {f"reads{index}": f"{bucket.url}/reads{index}" for index in range(40)}}]
    for index in range(40):
        bucket.put_object(f"reads{index}", str(index))
        job.append(make_task(f"t{index}", "sleep 0.2; cat in/files/* > out/x", f"files/reads{index}"))
    cluster.start_scheduler()
    cluster.start_worker()
    job_id = cluster.submit(job, "--results", f"{bucket.url}/out")
    wait_until(lambda: cluster.get_status(job_id)["delivered_result_count"] >= 2)
    outage_end_time = time.monotonic() + 2
    status = wait_for_job_end(cluster, job_id, 60)
    if status["state"] == "finished":
        assert bucket.read_tree("out/") == {f"t{index}/x": str(index) for index in range(40)}
        return None
    return f"the job has state={status['state']} and errors={status['errors'][:1]}"


run_scenario(show_bug)
