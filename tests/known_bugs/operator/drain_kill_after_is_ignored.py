"""`worker drain --kill-after` loses its deadline in a scheduler restart, and `--kill-after 0s` means "never".

In both cases the running task stays on the worker, and `--wait` blocks for as long as that task runs.

--control: `--kill-after 4s` without a restart.

Duration: 40 s
"""

from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until


def is_drained_in_time(kill_after, restarts_scheduler):
    with Cluster() as cluster:
        scheduler = cluster.start_scheduler()
        cluster.start_worker("w0")
        cluster.run_command(
            "submit", "--array", "1", "--", "sh", "-c", f"touch {cluster.root}/started; sleep 100", check=True
        )
        wait_until((cluster.root / "started").exists, 30, "the start of the task")
        cluster.start_worker("w1")
        drain = cluster.start_process("drain", "worker", "drain", "w0", "--kill-after", kill_after, "--wait")
        wait_until(lambda: cluster.get_worker_states("w0") != ["active"], 30, "the start of the drain")
        if restarts_scheduler:
            stop_process(scheduler)
            cluster.start_scheduler()
        is_drained = bool(wait_until(lambda: drain.poll() == 0, 20))
        print(f"kill_after={kill_after} restarts_scheduler={restarts_scheduler}: {cluster.get_worker_states('w0')}")
        return is_drained


def main():
    cases = [("4s", False)] if IS_CONTROL else [("4s", True), ("0s", False)]
    failure_count = sum(not is_drained_in_time(*case) for case in cases)
    return report_verdict(
        failure_count > 0, f"in {failure_count} of {len(cases)} cases the task was not moved within 20 s"
    )


run_script(main)
