"""A worker is killed while a task opens a leased input for writing, and the open then truncates the replica.

The input has 36 MB with --disk-limit=100MB, so it gets no copy. With --control, it has 20 MB.

Duration: 10 s
"""

import time

from scenario import IS_CONTROL, MEGABYTE, make_task, make_wait_command, run_scenario, wait_for_job_end, wait_until

SIZE_BYTES = (20 if IS_CONTROL else 36) * MEGABYTE
TRIAL_COUNT = 10


def show_bug(cluster):
    cluster.start_scheduler()
    for trial in range(TRIAL_COUNT):
        worker = cluster.workers.get("worker") or cluster.start_worker("--disk-limit=100MB", name="worker")
        started, gate, opening = (cluster.directory / f"{trial}-{name}" for name in ("started", "gate", "opening"))
        command = f"touch {started} out/x; {make_wait_command(gate)}; touch {opening}; echo new | tee in/p/x"
        job = [
            make_task("p", f"head -c {SIZE_BYTES} /dev/zero > out/x", results=[], disk="37MB"),
            make_task("patch", command, "p/x", results=[], disk="1MB", wrapper=["env"]),
        ]
        job_id = cluster.submit(job)
        wait_until(started.exists)
        (replica,) = worker.directory.glob(f"jobs/{job_id}/*.{SIZE_BYTES}.*")
        gate.touch()
        deadline = time.monotonic() + 30
        while not opening.exists():
            assert time.monotonic() < deadline, "the task has not passed its gate"
        time.sleep(0.001 * (1 + trial % 4))
        worker.kill()
        time.sleep(0.5)
        if replica.exists() and (size_bytes := replica.stat().st_size) != SIZE_BYTES:
            return f"in trial {trial + 1}, the only replica had size_bytes={size_bytes}"
        cluster.start_worker("--disk-limit=100MB", name="worker")
        wait_for_job_end(cluster, job_id, 30)


run_scenario(show_bug)
