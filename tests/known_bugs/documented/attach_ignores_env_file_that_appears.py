"""A resume that attaches keeps a result that was made without its `env` file, if only a script expands the variable.

With --control, the command expands the variable too.
"""

from scenario import IS_CONTROL, holds_within, make_task, make_wait_command, read_tree, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path, script, gate, results = (cluster.directory / name for name in ("sites", "call.sh", "gate", "results"))
    script.write_text('if [ -e "$SITES" ]; then cat "$SITES"; fi > out/x\n')
    call = make_task("call", f"bash {script} {'$SITES' if IS_CONTROL else ''}", env={"SITES": str(path)})
    job = cluster.write_job([call, make_task("slow", f"{make_wait_command(gate)}; touch out/x")])
    cluster.run("submit", job, "--results", results)
    wait_until((results / "call/x").exists, "the result of call is delivered")
    path.write_text("sites\n")
    resume = cluster.spawn("resume", "run", job, "--results", results, "--resume")
    holds_within(lambda: resume.poll() is not None or "attach" in cluster.read_log("resume").lower(), 60)
    gate.touch()
    exit_code = cluster.wait_for_command(resume)
    print(cluster.read_log("resume"))
    if exit_code == 0 and (text := read_tree(results)["call/x"]) != "sites\n":
        return f"the resume exited with 0 and kept call/x={text!r}"


run_scenario(show_bug)
