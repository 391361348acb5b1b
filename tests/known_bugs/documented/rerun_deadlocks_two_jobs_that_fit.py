"""C30: one of two jobs fails for space, although each fits the disk alone, even with its reruns.

Admission lets the second job start because the first needs no further space. Then a lost output adds reruns to the
first, and neither can finish beside the other. With --control, no output is lost.
"""

from scenario import IS_CONTROL, make_task, make_wait_command, run_scenario, wait_until

LOST_OUTPUT_BYTES = 12345


def make_writer(name, size_bytes, *inputs, prefix=":"):
    command = f"{prefix}\nhead -c {size_bytes} /dev/zero > out/x"
    return make_task(name, command, *inputs, results=[], disk=size_bytes + 100_000)


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--disk-limit", "100MB", cpus=2)
    first_marker, second_marker = cluster.directory / "first-is-waiting", cluster.directory / "second-has-started"
    wait = f"touch {first_marker}; {make_wait_command(second_marker)}; sleep 2"
    if not IS_CONTROL:
        wait += f"; shopt -s globstar; rm {cluster.directory}/**/jobs/*/*.{LOST_OUTPUT_BYTES}.*"
    first_job = [
        make_writer("expand", 50_000_000),
        make_writer("reduce", LOST_OUTPUT_BYTES, "expand/x"),
        make_writer("index", 30_000_000),
        make_writer("wait", 0, "index/x", prefix=wait),
        make_writer("join", 0, "reduce/x", "index/x", "wait/x"),
    ]
    second_job = [
        make_writer("first", 45_000_000, prefix=f"touch {second_marker}"),
        make_writer("second", 45_000_000, "first/x"),
    ]
    job_ids = [cluster.submit(first_job)]
    wait_until(first_marker.exists)
    job_ids.append(cluster.submit(second_job))
    wait_until(lambda: all(cluster.get_status(job_id)["state"] != "running" for job_id in job_ids))
    if errors := [error for job_id in job_ids for error in cluster.get_status(job_id)["errors"]]:
        return f"two jobs with peaks of 80 and 90 MB do not take turns on a disk of 100 MB: {errors}"


run_scenario(show_bug)
