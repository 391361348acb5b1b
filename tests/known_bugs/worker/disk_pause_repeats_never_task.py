"""A pause for the disk limit repeats a `rerun = "never"` task whose pipeline writes outside its sandbox.

The worker has 40 MB free, and 5,000 directories in the sandbox make its measurements late. With --control, it has 40
GB.

Duration: 30 s
"""

from scenario import IS_CONTROL, count_lines, holds_within, make_task, run_scenario


def show_bug(cluster):
    counter, archive = cluster.directory / "counter", cluster.directory / "archive"
    cluster.start_scheduler("--protect=none")
    cluster.start_worker(f"--disk-limit={'40G' if IS_CONTROL else '40M'}")
    pipeline = f"dd if=/dev/urandom bs=16M count=6 status=none | cat > {archive}.$stream"
    command = (
        f"echo run >> {counter}; mkdir -p many/{{1..5000}}; for round in $(seq 12); do touch many/*/$round & "
        f"for stream in 1 2 3; do {pipeline} & done; wait; done; touch out/x"
    )
    job_id = cluster.submit([make_task("archive", command, rerun="never", disk="1M", results=[])])
    holds_within(lambda: count_lines(counter) > 1 or cluster.get_status(job_id)["state"] != "running", 40)
    state = cluster.get_status(job_id)["state"]
    events = [event["message"] for event in cluster.get_json("events", job_id) if event["kind"] == "attempt_failed"]
    if count_lines(counter) > 1:
        return f"the task has started {count_lines(counter)} times; state={state} events={events}"


run_scenario(show_bug)
