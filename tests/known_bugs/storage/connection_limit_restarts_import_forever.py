"""An import never finishes from a web server that limits the connections and the rate per client.

The server behaves like nginx with `limit_conn 2` and `limit_rate 2m`: a third concurrent request gets status 503. It
has no outage, and a sequential download takes 40 s. The worker requests eight parts at once, and a part that gets no
connection within 5 s, or the time that the download had run at its start, discards all bytes.

With --control, the server limits only the rate.

Duration: 65 s
"""

import contextlib
import hashlib
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from scenario import IS_CONTROL, MEBIBYTE, make_task, run_scenario, wait_for_job_end

CONTENTS = os.urandom(80 * MEBIBYTE)
RATE_BYTES_PER_SECOND = 2 * MEBIBYTE
BLOCK_BYTES = MEBIBYTE // 4
connection_slots = threading.Semaphore(64 if IS_CONTROL else 2)
sent_sizes = []
first_part_requests = []


class LimitingHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def send_head(self, status, headers, size_bytes):
        self.send_response_only(status)
        for name, value in {**headers, "Content-Length": size_bytes}.items():
            self.send_header(name, value)
        self.end_headers()

    def send_resource_head(self, contents, etag):
        """Sends the headers for the requested range of `contents`, and returns that range."""
        headers = {"ETag": f'"{etag}"', "Accept-Ranges": "bytes"}
        if "Range" not in self.headers:
            self.send_head(200, headers, len(contents))
            return contents
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        body = contents[first : last + 1]
        headers["Content-Range"] = f"bytes {first}-{first + len(body) - 1}/{len(contents)}"
        self.send_head(206, headers, len(body))
        return body

    def do_GET(self):
        if not connection_slots.acquire(blocking=False):
            return self.send_head(503, {}, 0)
        try:
            if self.headers.get("Range") == f"bytes=0-{8 * MEBIBYTE - 1}":
                first_part_requests.append(time.monotonic())
            body = self.send_resource_head(CONTENTS, "version-1")
            for offset in range(0, len(body), BLOCK_BYTES):
                time.sleep(min(len(body), BLOCK_BYTES) / RATE_BYTES_PER_SECOND)
                sent_sizes.append(self.wfile.write(body[offset : offset + BLOCK_BYTES]))
        finally:
            connection_slots.release()


def show_bug(cluster):
    ThreadingHTTPServer.request_queue_size = 128
    server = ThreadingHTTPServer(("127.0.0.1", 0), LimitingHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    cluster.start_scheduler()
    cluster.start_worker()
    results = cluster.directory / "results"
    job = [
        {"files": {"reference": f"{url}/reference.fa"}},
        make_task("t", "md5sum < in/files/reference > out/x", "files/reference"),
    ]
    status = wait_for_job_end(cluster, cluster.submit(job, "--results", f"file://{results}"), 60)
    if status["state"] == "finished":
        assert (results / "t/x").read_text().startswith(hashlib.md5(CONTENTS).hexdigest())
        return None
    return (
        f"after 60 s the job has state={status['state']}; the import of 80 MiB has started at byte 0 "
        f"{len(first_part_requests)} times, and the server has sent {sum(sent_sizes) // MEBIBYTE} MiB"
    )


run_scenario(show_bug)
