"""The results of the task `.handoff-summary` are at the top of the results location, and follow all others to a URL."""

import os
import re
import signal
from pathlib import Path

import pytest
from faulty_proxy import Fault
from harness import TIMEOUT_SECONDS, make_wait_command, run_handoff, wait_until

SUMMARY = ".handoff-summary"


def make_task(name, command, **keys):
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], **keys}


def make_job(command, **keys):
    return [make_task("data", command, **keys), make_task(SUMMARY, "cp in/data/x out/x", inputs=["data/x"])]


@pytest.mark.parametrize("exit_code", [0, 1])
def test_summary_is_written_only_after_all_other_results(bucket, start_cluster, tmp_path, exit_code):
    cluster = start_cluster(cpus=4)
    tasks = [
        make_task(SUMMARY, "touch out/x"),
        make_task("early", "touch out/x", inputs=[f"{SUMMARY}/x"]),
        make_task("late", f"{make_wait_command(tmp_path / 'gate')}; touch out/x; exit {exit_code}", retries=0),
    ]
    job_id = cluster.submit(tasks, "--results", f"{bucket.url}/out")
    wait_until(lambda: bucket.list_keys("out/early/"))
    assert not bucket.list_keys("out/x")
    (tmp_path / "gate").touch()
    cluster.run("wait", job_id, exit_code=exit_code)
    assert bool(bucket.list_keys("out/x")) == (exit_code == 0)


def test_stopped_job_ends_without_its_summary(start_cluster, tmp_path):
    cluster = start_cluster(cpus=4)
    tasks = [
        make_task(SUMMARY, "touch out/x"),
        make_task("failing", "false", inputs=[f"{SUMMARY}/x"], retries=0),
        make_task("waiting", make_wait_command(tmp_path / "gate")),
    ]
    job_id = cluster.submit(tasks, "--results", f"file://{tmp_path}/out", "--max-failed-tasks", "1")
    cluster.run("wait", job_id, exit_code=1)
    assert not (tmp_path / "out/x").exists()


@pytest.mark.parametrize("scheme", ["", "file://"])
def test_resume_treats_the_summary_as_a_result(start_cluster, tmp_path, scheme):
    cluster, path = start_cluster(), tmp_path / "out/x"

    def resume_job(command, exit_code=0):
        job = cluster.write_job(make_job(command, retries=0))
        cluster.run("run", job, "--results", f"{scheme}{path.parent}", "--resume", exit_code=exit_code)

    resume_job("echo 1 > out/x")
    inode = path.stat().st_ino
    resume_job("echo 1 > out/x")
    assert path.stat().st_ino == inode
    path.unlink()
    resume_job("echo 1 > out/x")
    assert path.read_text() == "1\n"
    resume_job("false", exit_code=1)
    if scheme:
        assert not path.exists()
        assert [backup.read_text() for backup in path.parent.glob(".handoff/replaced/*/x")] == ["1\n"]
    resume_job("echo 2 > out/x")
    assert path.read_text() == "2\n"


def make_resume_arguments(cluster, url, text):
    return ["run", cluster.write_job(make_job(f"echo {text} > out/x")), "--results", url, "--resume"]


def test_submit_that_stalls_in_the_removal_keeps_a_newer_summary(cluster, results):
    url = f"file://{results}"
    cluster.run(*make_resume_arguments(cluster, url, "first"))
    # With -D, strace is no parent of the submit, which continues once its tracer has ended.
    calls = "/^(unlink|rename)"
    cluster.launchers["stalled"] = ["strace", "-Df", "--env=LSAN_OPTIONS=detect_leaks=0", "-P", results / "x"]
    cluster.launchers["stalled"] += [f"--trace={calls}", f"--inject={calls}:delay_enter=600s"]
    submit = cluster.spawn("stalled", *make_resume_arguments(cluster, url, "second"))
    wait_until(lambda: re.search(r"(unlink|rename)\w*\(", cluster.read_log("stalled")))
    tracer_id = int(re.findall(r"TracerPid:\s*(\d+)", Path(f"/proc/{submit.pid}/status").read_text())[0])
    assert tracer_id > 0
    try:
        cluster.run(*make_resume_arguments(cluster, url, "third"))
    finally:
        os.kill(tracer_id, signal.SIGKILL)
    assert submit.wait(TIMEOUT_SECONDS) == 2
    assert "another command is submitting" in cluster.read_log("stalled")
    assert (results / "x").read_text() == "third\n"
    assert [backup.read_text() for backup in results.glob(".handoff/replaced/*/x")] == ["first\n"]


def test_submit_that_stalls_after_its_plan_changes_no_object(bucket, cluster):
    def read_objects():
        return {key: bucket.get_object(key) for key in bucket.list_keys() if "/.handoff/store/" not in key}

    url = f"{bucket.url}/out"
    cluster.run(*make_resume_arguments(cluster, url, "first"))
    bucket.proxy.faults = [fault := Fault("hold", "PUT .*/definitions", count=1)]
    submit = cluster.spawn("stalled", *make_resume_arguments(cluster, url, "second"))
    wait_until(lambda: fault.hit_count)
    submit.send_signal(signal.SIGSTOP)
    try:
        cluster.run(*make_resume_arguments(cluster, url, "third"))
        expected_objects = read_objects()
    finally:
        bucket.proxy.faults = []
        submit.send_signal(signal.SIGCONT)
    assert submit.wait(TIMEOUT_SECONDS) == 2
    assert "another command is submitting" in cluster.read_log("stalled")
    assert expected_objects["out/x"] == b"third\n"
    assert expected_objects.items() <= read_objects().items()


@pytest.mark.parametrize(("name", "message"), [("data", "collides with the results of task"), (".handoff", "reserved")])
def test_output_must_not_replace_a_directory_of_the_location(start_cluster, name, message):
    tasks = [make_task("data/1", "true"), make_task(SUMMARY, "true", outputs=[name], results=[name])]
    assert message in run_handoff("validate", start_cluster().write_job(tasks), exit_code=2).stderr
