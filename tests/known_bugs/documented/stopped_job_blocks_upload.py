"""A job that was stopped during its upload can block the upload of another job on a small disk.

With --control, the stopped job is cancelled.
"""

import signal

from scenario import IS_CONTROL, holds_within, make_task, run_scenario, wait_until

TRIAL_COUNT = 6


def run_trial(cluster, first_id):
    """Returns whether the third of its jobs has finished."""
    cluster.submit([make_task("filler", "head -c 4M /dev/zero > out/x")])
    wait_until(lambda: cluster.get_status(first_id)["state"] == "collecting")
    tasks = [make_task("acquire", "echo a > out/x", rerun="never", disk=1000)]
    tasks.append(make_task("read", "echo b > out/x", "files/reads", disk=1000))
    job_file = cluster.write_job([{"files": {"reads": "reads"}}, *tasks])
    submit = cluster.spawn("submit", "submit", job_file)
    wait_until(lambda: len(cluster.get_json("jobs")) == first_id + 1)
    cluster.wait_for_task(first_id + 1, "acquire", "finished")
    submit.send_signal(signal.SIGINT)
    cluster.wait_for_command(submit)
    wait_until(lambda: cluster.get_status(first_id + 1)["state"] == "collecting")
    if IS_CONTROL:
        cluster.run("cancel", first_id + 1)
    cluster.run("cancel", first_id)
    run = cluster.spawn("run", "run", job_file, "--results", cluster.directory / f"results-{first_id}")
    has_finished = holds_within(lambda: run.poll() == 0, 15)
    if has_finished and not IS_CONTROL:
        cluster.run("cancel", first_id + 1)
    return has_finished


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit", "8MiB")
    (cluster.directory / "reads").write_bytes(bytes(5 << 20))
    for trial_index in range(TRIAL_COUNT):
        if not run_trial(cluster, 3 * trial_index + 1):
            return f"the job of trial_index={trial_index} has not finished within 15 s"


run_scenario(show_bug)
