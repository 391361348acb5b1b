"""Workers on one machine have the same default name."""

from harness import TIMEOUT_SECONDS, wait_until


def test_drain_wait_reports_a_stopped_holder_of_the_same_name(start_cluster):
    cluster = start_cluster(0, scheduler_arguments=["--protect=none"])
    holder = cluster.start_worker("--drain-timeout", "1s", name="host")
    task = {"name": "t", "rerun": "never", "outputs": ["x"], "results": ["x"], "command": "echo data > out/x"}
    job_id = cluster.submit([task])
    cluster.wait_for_task(job_id, "t", "finished")
    holder.process.terminate()
    holder.process.wait(TIMEOUT_SECONDS)
    cluster.wait_for_workers(["host"], "lost")
    options = ["--directory", cluster.directory / "other", "--name", "host", "--listen", "127.0.0.1:0"]
    other = cluster.spawn("other", "worker", *options)
    cluster.wait_for_workers(["host"])

    drain = cluster.run("worker", "drain", "host", "--wait", exit_code=1)
    assert "may hold the only copy" in drain.stderr
    assert other.wait(TIMEOUT_SECONDS) == 0

    cluster.start_worker(name="host")
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    assert (cluster.directory / "results/t/x").read_text() == "data\n"
    wait_until(lambda: not holder.list_job_entries())
    cluster.run("worker", "drain", "host", "--wait")
