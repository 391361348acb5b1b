"""The export of a directory with many files never finishes in a bucket that limits the request rate.

The server accepts 100 requests per second, and answers the others with 503 SlowDown, so the 3,000 requests of the
export could take 30 s. The worker keeps 64 requests in flight. As soon as one of them has been throttled for 5 s, it
aborts all uploads and starts again.

With --control, the server delays the excess requests instead of refusing them, at the same rate.

Requires: minio
Duration: 75 s
"""

import threading
import time

from faulty_proxy import RequestHandler
from scenario import IS_CONTROL, make_task, run_scenario, wait_for_job_end
from storage_support import start_bucket

FILE_COUNT = 600
REQUESTS_PER_SECOND = 100
TIMEOUT_SECONDS = 70


class TokenBucket:
    def __init__(self):
        self.lock = threading.Lock()
        self.token_count = REQUESTS_PER_SECOND
        self.update_time = time.monotonic()
        self.accepted_count = 0

    def take_token(self):
        with self.lock:
            now = time.monotonic()
            self.token_count = min(
                REQUESTS_PER_SECOND, self.token_count + (now - self.update_time) * REQUESTS_PER_SECOND
            )
            self.update_time = now
            has_token = self.token_count >= 1
            self.token_count -= has_token
            self.accepted_count += has_token
            return has_token


token_bucket = TokenBucket()


class ThrottlingHandler(RequestHandler):
    def forward_request(self, body, action):
        while not token_bucket.take_token():
            if not IS_CONTROL:
                return self.send_reply(
                    503, {}, b"<Error><Code>SlowDown</Code><Message>Too many requests</Message></Error>"
                )
            time.sleep(0.05)
        super().forward_request(body, action)


def show_bug(cluster):
    bucket = start_bucket(cluster)
    bucket.proxy.RequestHandlerClass = ThrottlingHandler
    cluster.start_scheduler()
    cluster.start_worker()
    job = [make_task("t", f"mkdir out/x; for index in $(seq {FILE_COUNT}); do echo $index > out/x/$index; done")]
    status = wait_for_job_end(cluster, cluster.submit(job, "--results", f"{bucket.url}/out"), TIMEOUT_SECONDS)
    key_count = len(bucket.list_keys("out/t/x/"))
    if status["state"] == "finished":
        assert key_count == FILE_COUNT
        return None
    attempt_count = len(
        {request for request in bucket.proxy.requests if request.startswith("PUT ") and "/pending/" in request}
    )
    return (
        f"after {TIMEOUT_SECONDS} s and {token_bucket.accepted_count} accepted requests, the job has "
        f"state={status['state']}, the export has started {attempt_count} times, and the bucket has "
        f"{key_count} of {FILE_COUNT} files"
    )


run_scenario(show_bug)
