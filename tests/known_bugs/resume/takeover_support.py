"""A held job whose random task has rerun without changing a delivered result."""

from scenario import IS_CONTROL, count_lines, destroy_worker, make_task, make_wait_command, wait_until


def hold_job_after_rerun(cluster, results_location):
    """Returns a function that resumes the corrected job, and returns its exit code and the tasks that have run."""
    log, gate, fixed = (cluster.directory / name for name in ("runs", "gate", "fixed"))
    record = f"echo $HANDOFF_TASK_NAME >> {log}"
    split = f"{record}; head -c 9 /dev/urandom > out/chunk; echo 9 > out/x"
    job = [
        {"hold_on_failure": "1h"},
        make_task("split", split, outputs=["chunk", "x"]),
        make_task("report", f"{record}; cp in/split/x out/x", "split/x"),
        make_task("call", f"{record}; {make_wait_command(gate)}; test -e {fixed}; touch out/x", "split/chunk"),
    ]
    arguments = ["run", cluster.write_job(job), "--resume", "--results", results_location]
    cluster.start_scheduler("--lease=2s")
    cluster.start_worker(name="worker")
    client = cluster.spawn("client", *arguments)
    wait_until(lambda: count_lines(log) >= 3 and cluster.get_status(1)["delivered_result_count"] == 2)
    if not IS_CONTROL:
        destroy_worker(cluster, "worker")
        cluster.start_worker(name="worker")
    gate.touch()
    assert client.wait(120) == 1, cluster.read_log("client")
    fixed.touch()

    def resume_job():
        log.write_text("")
        return cluster.run(*arguments, exit_code=None).returncode, log.read_text().split()

    return resume_job
