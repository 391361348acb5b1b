"""A failing job with a results URL stays `collecting` without end after the loss of a worker that exports a receipt.

`check` has no results, and the export of its receipt is slow: strace delays that worker's mkdir calls. A rollback above
it fails, in a task with more outputs than one turn of the scheduler handles, and then that worker dies. With --control,
it survives and the delay ends.

Requires: strace
Duration: 35 s
"""

import os
import subprocess
import time

from scenario import (
    IS_CONTROL,
    destroy_worker,
    get_objects,
    holds_within,
    make_task,
    make_wait_command,
    run_scenario,
    wait_until,
)

PART_COUNT = 15_000
PART_NAMES = [f"part{number}" for number in range(1, PART_COUNT + 1)]


def show_bug(cluster):
    started, gate = cluster.directory / "started", cluster.directory / "gate"
    cluster.start_scheduler("--lease=4s", "--missing-input-timeout=4s")
    cluster.start_worker("--resource=main=1", name="main")
    cluster.start_worker("--disk-limit=10M", name="peer")
    main = {"resources": {"main": 1}}
    job = [
        {"name": "campaign", "store": False},
        make_task("fetch", "echo data > out/x", rerun="never", disk="1K", results=[], **main),
        make_task("split", "head -c 12000000 /dev/urandom > out/x", results=[], **main),
        make_task(
            "call",
            f"cd out; seq -f part%g {PART_COUNT} | xargs touch x",
            "split/x",
            "fetch/x",
            outputs=[*PART_NAMES, "x"],
            results=[],
            **main,
        ),
        make_task(
            "check",
            f"touch {started}; {make_wait_command(gate)}",
            "call/x",
            outputs=[],
            disk="1K",
            resources={"checker": 1},
            results=[],
        ),
        make_task("report", "wc -c < in/split/x > out/x", "split/x", resources={"reader": 1}),
    ]
    job_id = cluster.submit(job, "--results", f"file://{cluster.directory}/results")
    cluster.wait_for_task(job_id, "call", "finished")
    checker = cluster.start_worker("--resource=checker=1", "--disk-limit=10M", name="checker")
    wait_until(started.exists)
    command = [
        "strace",
        "-f",
        "-o",
        os.devnull,
        "--trace=mkdir",
        "--inject=mkdir:delay_enter=300s",
        "-p",
        str(checker.process.pid),
    ]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    gate.touch()
    cluster.wait_for_task(job_id, "check", "finished")
    assert sorted(get_objects(cluster, job_id)["fetch/x"]["holders"]) == ["main", "peer"]

    cluster.workers["peer"].kill()
    destroy_worker(cluster, "main")
    destroy_worker(cluster, "peer")
    # New directories of the same names end the wait for the crashed holders.
    cluster.start_worker("--disk-limit=10M", name="peer")
    cluster.start_worker("--resource=main=1", "--resource=reader=1", name="main")
    cluster.wait_for_task(job_id, "call", "failed")
    assert cluster.get_tasks(job_id)["report"]["state"] == "finished"
    time.sleep(1)
    if cluster.get_status(job_id)["state"] == "failed":
        tracer.kill()
        return None
    if not IS_CONTROL:
        checker.process.kill()
    tracer.kill()
    holds_within(lambda: cluster.get_status(job_id)["state"] == "failed", 20)
    status = cluster.get_status(job_id)
    if status["state"] != "failed":
        return (
            f"state={status['state']} after {status['elapsed_seconds']:.0f} s, "
            f"with task_counts={status['task_counts']} notes={status['notes']}"
        )


run_scenario(show_bug)
