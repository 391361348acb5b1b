"""A cleanup that advances may take longer than the 6 leases after which one counts as stuck."""

from harness import wait_until


def test_slow_cleanup_is_not_stuck(stopped_cluster, inject_errors):
    cluster = stopped_cluster
    cluster.start_scheduler("--lease", "1500ms")
    worker = cluster.start_worker()
    ready_path = cluster.directory / "ready"
    job_id = cluster.submit([{"name": "task", "command": f"touch $(seq 65) '{ready_path}'; sleep 600"}])
    wait_until(ready_path.exists, "the task has created its files")
    tracer = inject_errors(worker.process.pid, "unlink,unlinkat", "delay_enter=200ms")
    cluster.run("cancel", job_id)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    wait_until(lambda: not worker.list_job_entries(), "the cleanup has ended")
    tracer.kill()
    cluster.wait_for_workers([worker.name])
    assert "cannot finish its cleanup" not in cluster.read_log("scheduler")
