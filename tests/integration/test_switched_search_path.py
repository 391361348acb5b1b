"""A directory in the PATH of a running worker changes its target, appears or disappears."""

import os
import shutil
import signal

import pytest
from harness import make_wait_command, read_tree, wait_until
from test_background_processes import make_tasks


@pytest.mark.parametrize("is_task_running", [False, True], ids=["finished", "running"])
def test_resume_notices_a_switched_link(start_cluster, tmp_path, results, is_task_running):
    def is_switch_noticed():
        result = cluster.run("run", probe_job, "--results", tmp_path / "probe", "--resume", exit_code=None)
        return "environment has changed in PATH." in result.stderr

    for version in ("1", "2"):
        (tmp_path / version).mkdir()
        (tmp_path / version / "genotyper").write_text(f"#!/bin/sh\necho {version}\n")
        (tmp_path / version / "genotyper").chmod(0o755)
    (tmp_path / "current").symlink_to("1")
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", f"PATH={tmp_path}/current:{os.environ['PATH']}"]
    cluster.start_worker(cpus=2)
    probe_job = cluster.write_job(make_tasks({"probe": "touch out/x"})).rename(tmp_path / "probe.jsonl")
    cluster.run("run", probe_job, "--results", tmp_path / "probe")
    command = f"genotyper > out/x; touch {tmp_path}/started; {make_wait_command(tmp_path / 'gate')}"
    job = cluster.write_job(make_tasks({"call": command}))
    client = cluster.spawn("client", "run", job, "--results", results)
    wait_until((tmp_path / "started").exists)
    if not is_task_running:
        (tmp_path / "gate").touch()
        client.wait()
    (tmp_path / "next").symlink_to("2")
    (tmp_path / "next").rename(tmp_path / "current")
    wait_until(is_switch_noticed)
    (tmp_path / "gate").touch()
    assert client.wait() == 0
    assert read_tree(results) == {"call/x": "1\n"}
    assert "changed in PATH." in cluster.run("run", job, "--results", results, "--resume", exit_code=2).stderr
    cluster.run("run", job, "--results", results, "--resume", "--rerun-env", "PATH")
    assert read_tree(results) == {"call/x": "2\n"}


def test_immediate_resume_notices_a_switched_link(start_cluster, tmp_path, results):
    def switch_link(version):
        install_program(tmp_path / version)
        (tmp_path / "next").symlink_to(version)
        (tmp_path / "next").rename(tmp_path / "current")

    switch_link("0")
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", f"PATH={tmp_path}/current:{os.environ['PATH']}"]
    cluster.start_worker()
    job = cluster.write_job(make_tasks({"call": "genotyper > out/x"}))
    cluster.run("run", job, "--results", results)
    for version in "12345":
        switch_link(version)
        cluster.run("run", job, "--results", results, "--resume", "--rerun-env", "PATH")
        assert read_tree(results) == {"call/x": f"{version}\n"}


def test_resume_is_refused_while_a_worker_is_silent(stopped_cluster, results):
    """Its last report may be older than the switch of a link."""
    cluster = stopped_cluster
    cluster.start_scheduler("--lease=60s")
    worker = cluster.start_worker()
    arguments = ["run", cluster.write_job(make_tasks({"call": "touch out/x"})), "--results", results, "--resume"]
    cluster.run(*arguments)
    worker.process.send_signal(signal.SIGSTOP)
    resume = cluster.run(*arguments, exit_code=None)
    worker.process.send_signal(signal.SIGCONT)
    assert resume.returncode != 0 and "has not reported its environment" in resume.stderr
    assert len(cluster.get_json("jobs")) == 1
    assert " 0 remain" in cluster.run(*arguments).stderr


def test_missing_directory_outdates_no_result(start_cluster, tmp_path, results):
    (tmp_path / "unused").mkdir()
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", f"PATH={os.environ['PATH']}:{tmp_path}/unused:{tmp_path}/new"]
    cluster.start_worker()
    # A shorter outage than intended can only hide the bug.
    command = f"touch out/x; cd {tmp_path}; rmdir unused; sleep 1; mkdir unused new; sleep 1"
    (tmp_path / "t.sh").write_text(command)
    job = cluster.write_job(make_tasks({"t": f"bash -e {tmp_path}/t.sh"}))
    cluster.run("run", job, "--results", results)
    cluster.run("run", job, "--results", results, "--resume")


def install_program(directory, name="genotyper"):
    directory.mkdir()
    (directory / name).write_text(f"#!/bin/sh\necho {directory.name}\n")
    (directory / name).chmod(0o755)


def test_outage_of_a_directory_without_a_fallback_outdates_no_result(start_cluster, tmp_path, results):
    install_program(tmp_path / "unused")
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", f"PATH={tmp_path}/unused:{tmp_path}/unused:{os.environ['PATH']}"]
    cluster.start_worker()
    command = f"touch out/x; cd {tmp_path}; sleep 1; mv unused moved; sleep 1; mv moved unused"
    job = cluster.write_job(make_tasks({"t": command}))
    cluster.run("run", job, "--results", results)
    cluster.run("run", job, "--results", results, "--resume")


def test_resume_notices_a_directory_that_has_a_fallback(start_cluster, tmp_path, results):
    def has_result(expected):
        cluster.run("run", job, "--results", results, "--resume", "--rerun-env", "PATH")
        return read_tree(results) == {"call/x": expected}

    install_program(tmp_path / "system")
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", f"PATH={tmp_path}/conda:{tmp_path}/system:{os.environ['PATH']}"]
    cluster.start_worker()
    job = cluster.write_job(make_tasks({"call": "genotyper > out/x"}))
    assert has_result("system\n")
    for _ in range(2):
        install_program(tmp_path / "staging")
        (tmp_path / "staging").rename(tmp_path / "conda")
        wait_until(lambda: has_result("staging\n"))
        shutil.rmtree(tmp_path / "conda")
        wait_until(lambda: has_result("system\n"))
