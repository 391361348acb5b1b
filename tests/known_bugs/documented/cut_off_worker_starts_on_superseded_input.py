"""A worker that is cut off starts a consumer on the output of an attempt that a rerun has superseded.

Its outputs are not saved, but its side effects occur. The worker is paused while a retry is assigned to it, and
continues within its lease. With --control, it continues before the producer's worker is lost.
"""

import signal
import time

from scenario import IS_CONTROL, MEGABYTE, holds_within, make_task, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler("--lease=60s")
    first_worker = cluster.add_worker("first", "--resource", "producer=1")
    reader = cluster.add_worker("reader", "--resource", "reader=1").process
    seen, saved = cluster.directory / "seen", cluster.directory / "saved"
    produce = f"echo $HANDOFF_ATTEMPT > out/x; head -c {50 * MEGABYTE} /dev/zero > out/y"
    read = f"test $HANDOFF_ATTEMPT != 1; cp in/produce/x out; if [ -e {saved} ]; then cat out/x >> {seen}; fi"
    tasks = [
        make_task("produce", produce, outputs=["x", "y"], results=[], resources={"producer": 1}),
        make_task("read", read, "produce/x", resources={"reader": 1}, retries=1, retry_delay="3s"),
        make_task("other", "cp in/produce/x out/x", "produce/*", resources={"late": 1}),
    ]
    job_id = cluster.submit(tasks)
    wait_until(lambda: cluster.get_json("events", job_id, "--kind", "attempt_failed"))
    reader.send_signal(signal.SIGSTOP)
    wait_until(lambda: cluster.get_tasks(job_id)["read"]["attempt_count"] == 2)
    time.sleep(1)
    if IS_CONTROL:
        reader.send_signal(signal.SIGCONT)
        cluster.wait_for_task(job_id, "read", "finished")
    else:
        cluster.control_links["reader"].hold()
    first_worker.kill()
    cluster.add_worker("second", "--resource", "producer=1", "--resource", "late=1")
    cluster.wait_for_task(job_id, "other", "finished")
    saved.touch()
    reader.send_signal(signal.SIGCONT)
    if holds_within(lambda: seen.exists() and seen.read_text(), 5) == "1\n":
        assert cluster.get_tasks(job_id)["produce"]["attempt_count"] == 2
        return "a consumer started on the bytes of attempt 1 after attempt 2 had been saved"


run_scenario(show_bug)
