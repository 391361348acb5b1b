"""A job imports another file than its submit saw, if a redirect moves to one with the same size and ETag.

An ETag is unique only within one resource, and the version of an import does not name the target of its redirect.
With --control, the two files have different ETags.

Duration: 3 s
"""

import threading
from http.server import ThreadingHTTPServer

from scenario import IS_CONTROL, exit_stack, make_task, read_tree, run_scenario
from test_import_contents import WebHandler, make_file_reply, make_redirect


class TaggingHandler(WebHandler):
    def send_header(self, name, value):
        super().send_header(name, f'"{self.path}"' if name == "ETag" and IS_CONTROL else value)


def show_bug(cluster):
    server = exit_stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), TaggingHandler))
    threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
    exit_stack.callback(server.shutdown)
    replies = {"/latest": make_redirect("/v1"), "/v1": make_file_reply(b"AAAA"), "/v2": make_file_reply(b"CCCC")}
    server.answer_request = lambda target, *_: replies[target]
    cluster.start_scheduler()
    source = {"files": {"reference": f"http://127.0.0.1:{server.server_address[1]}/latest"}}
    job = [source, make_task("call", "cp in/files/reference out/x", "files/reference")]
    results = cluster.directory / "results"
    job_id = cluster.submit(job, "--results", f"file://{results}")
    replies["/latest"] = make_redirect("/v2")
    cluster.start_worker()
    if cluster.run("wait", job_id, exit_code=None).returncode == 0 and read_tree(results) != {"call/x": "AAAA"}:
        return f"the submit saw AAAA, but the job has succeeded with {read_tree(results)}"


run_scenario(show_bug)
