"""After a rollback in a job that fails and is not taken over, --resume recomputes results that are right.

The rollback repeats the bytes of align/version, whose record is not renewed. With --control, the job finishes.
"""

from scenario import IS_CONTROL, make_task, make_wait_command, run_scenario, wait_until


def show_bug(cluster):
    results, starts, gate, last_gate = (cluster.directory / name for name in ("results", "starts", "gate", "last-gate"))
    cluster.start_scheduler("--lease=2s")
    worker = cluster.start_worker()
    align = "tee out/bam < in/split/x > out/index; echo 1.0 > out/version"
    call = f"echo started >> {starts}; {make_wait_command(gate)}; cp in/align/index out/x"
    tasks = [
        make_task("split", "date +%s%N > out/x", results=[]),
        make_task("align", align, "split/x", outputs=["bam", "version", "index"], results=["bam", "version"]),
        make_task("call", call, "align/index", "split/x"),
        make_task("last", f"{make_wait_command(last_gate)}; touch out/x; exit {int(not IS_CONTROL)}", "call/x"),
    ]
    command = ["run", cluster.write_job(tasks), "--results", results, "--resume"]
    starts.touch()
    client = cluster.spawn("run", *command)
    wait_until(lambda: starts.read_text() and cluster.get_status(1)["delivered_result_count"] == 2)
    worker.kill()
    start_count = len(starts.read_text())
    cluster.start_worker()
    wait_until(lambda: len(starts.read_text()) > start_count)
    gate.touch()
    wait_until(lambda: (results / "call/x").exists() and cluster.get_status(1)["delivered_result_count"] == 3)
    last_gate.touch()
    assert cluster.wait_for_command(client) == int(not IS_CONTROL)
    assert (results / "align/bam").read_text() == (results / "call/x").read_text()
    remaining_tasks = cluster.run(*command, "--dry-run").stdout
    return "align" in remaining_tasks and f"only `last` has failed, but a resume would run {remaining_tasks!r}"


run_scenario(show_bug)
