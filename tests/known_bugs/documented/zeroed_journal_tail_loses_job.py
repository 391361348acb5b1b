"""Damage that zeroes the journal's last records together with their markers silently loses an acknowledged job.

With --control, the journal stays intact.
"""

from scenario import IS_CONTROL, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    (segment,) = (cluster.state_directory / "journal").glob("segment-*")
    cluster.submit([{"name": "first", "command": "true"}])
    earlier_bytes = segment.read_bytes()
    cluster.submit([{"name": "second", "command": "true"}])
    cluster.kill_scheduler()
    if not IS_CONTROL:
        segment.write_bytes(earlier_bytes)
    cluster.start_scheduler()
    if (job_count := len(cluster.get_json("jobs"))) != 2:
        return f"the scheduler has started with {job_count} of 2 acknowledged jobs"


run_scenario(show_bug)
