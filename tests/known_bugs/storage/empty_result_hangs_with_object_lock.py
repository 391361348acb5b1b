"""In a bucket with a default Object Lock retention, the export of an empty file is refused for ever.

Amazon S3 requires Content-MD5 or a checksum for every PutObject and UploadPart there, and handoff omits it for an
empty body. The proxy applies that rule in front of MinIO.

With --control, the result has one byte.

Requires: minio
Duration: 20 s
"""

from faulty_proxy import RequestHandler
from scenario import IS_CONTROL, make_task, run_scenario, wait_for_job_end
from storage_support import start_bucket


class ObjectLockHandler(RequestHandler):
    def forward_request(self, body, action):
        names = [name.lower() for name in self.headers]
        is_exempt = any(
            name in ("content-md5", "x-amz-copy-source") or name.startswith("x-amz-checksum-") for name in names
        )
        if self.command != "PUT" or is_exempt:
            return super().forward_request(body, action)
        self.send_reply(
            400, {}, b"<Error><Code>InvalidRequest</Code><Message>Object Lock needs a checksum</Message></Error>"
        )


def show_bug(cluster):
    bucket = start_bucket(cluster)
    bucket.proxy.RequestHandlerClass = ObjectLockHandler
    cluster.start_scheduler()
    cluster.start_worker()
    job = [make_task("t", "echo > out/x" if IS_CONTROL else "touch out/x")]
    status = wait_for_job_end(cluster, cluster.submit(job, "--results", f"{bucket.url}/out"), 15)
    if status["state"] == "finished":
        assert bucket.get_object("out/t/x") == (b"\n" if IS_CONTROL else b"")
        return None
    return f"after 15 s the job has state={status['state']}: {status['notes']}"


run_scenario(show_bug)
