"""Requests and jobs that come late change no result at a URL."""

import contextlib
import shutil
import socket
import threading

import pytest
from faulty_proxy import RequestHandler
from harness import TIMEOUT_SECONDS, Cluster, make_wait_command, read_tree, wait_until


def make_task(name, command, **keys):
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], **keys}


def test_job_from_before_a_deletion_of_the_url_fails_without_writing(cluster, results, tmp_path):
    url = f"file://{results}"
    old_task = make_task("t", f"{make_wait_command(tmp_path / 'old')}; echo wrong > out/x")
    old_job = cluster.submit([old_task], "--results", url)
    shutil.rmtree(results)
    with contextlib.closing(Cluster(tmp_path / "other")) as new_cluster:
        new_cluster.start_scheduler()
        new_cluster.start_worker()
        new_job = [make_task("t", "echo corrected > out/x", rerun="never")]
        new_cluster.run("wait", new_cluster.submit(new_job, "--results", url))
        (tmp_path / "old").touch()
        assert "taken over" in cluster.run("wait", old_job, exit_code=1).stderr
        assert read_tree(results) == {"t/x": "corrected\n"}
        arguments = ["--results", url, "--resume", "--dry-run"]
        assert new_cluster.get_json("run", new_cluster.write_job(new_job), *arguments)["tasks"] == []


def test_intent_that_arrives_late_leaves_the_receipt(bucket, cluster):
    first_intent, may_forward, has_forwarded = threading.Semaphore(), threading.Event(), threading.Event()

    class GatewayHandler(RequestHandler):
        def forward_request(self, body, action):
            if self.command != "PUT" or "/exports/" not in self.path or not first_intent.acquire(blocking=False):
                return super().forward_request(body, action)
            self.send_reply(504, {"connection": "close"}, b"")
            may_forward.wait(TIMEOUT_SECONDS)
            super().forward_request(body, "lose_reply")
            has_forwarded.set()

    bucket.proxy.RequestHandlerClass = GatewayHandler
    job, url = [make_task("t", "echo a > out/x")], f"{bucket.url}/out"
    cluster.run("wait", cluster.submit(job, "--results", url))
    may_forward.set()
    wait_until(has_forwarded.is_set)
    assert cluster.get_json("run", cluster.write_job(job), "--results", url, "--resume", "--dry-run")["tasks"] == []


def test_abandoned_request_resets_its_connection(cluster):
    """After an ordinary close, the kernel would go on sending the request."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/reads"
        job = cluster.write_job([{"files": {"reads": url}}, make_task("t", "true", inputs=["files/reads"])])
        client = cluster.spawn("validate", "validate", job)
        with listener.accept()[0] as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            assert connection.recv(1 << 16).startswith(b"GET")
            client.kill()
            with pytest.raises(ConnectionResetError):
                while connection.recv(1 << 16):
                    pass


def test_submit_waits_for_one_that_a_restarted_scheduler_has_not_answered(start_cluster, results):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "120s"])
    [(name, worker)] = cluster.workers.items()
    worker.wait_for_saved_identity()
    cluster.kill_scheduler()
    worker.kill()
    cluster.start_scheduler("--lease", "120s")
    # Because of this file, the second command is refused before it creates an epoch, even if it comes too early.
    (results / "t").mkdir(parents=True)
    (results / "t/x").write_text("earlier")
    arguments = ["run", cluster.write_job([make_task("t", "echo new > out/x")]), "--results", f"file://{results}"]
    first = cluster.spawn("first", *arguments, "--resume")
    clients = [cluster.spawn("second", *arguments)]

    def is_second_waiting():
        if clients[-1].poll() is not None:
            clients.append(cluster.spawn("second", *arguments))
        return "waiting for it" in cluster.read_log("second")

    wait_until(is_second_waiting)
    cluster.start_worker(name=name)
    assert (first.wait(TIMEOUT_SECONDS), clients[-1].wait(TIMEOUT_SECONDS)) == (0, 2)
    assert read_tree(results) == {"t/x": "new\n"}
