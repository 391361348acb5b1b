"""Without any fault, a takeover runs an unchanged `rerun = "never"` task again and deletes its held output.

`acquire` has read the result index/dict, which the held job, itself a resume, had kept. The correction also edits `qc`,
so the deterministic step `index` runs for its other output. With --control, the correction leaves `qc` alone.

Duration: 3 s
"""

from scenario import IS_CONTROL, count_lines, make_task, read_tree, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.start_worker()
    results, counter = cluster.directory / "results", cluster.directory / "counter"

    def run_job(qc_command, call_command, exit_code):
        job = [
            {"name": "campaign", "hold_on_failure": "1h", "external": {}},
            make_task("index", "echo a > out/dict; echo b > out/bwt", outputs=["dict", "bwt"], results=["dict"]),
            make_task("qc", qc_command, "index/bwt"),
        ]
        if call_command:
            job += [
                make_task(
                    "acquire",
                    f"echo run >> {counter}; wc -l < {counter} > out/x",
                    "index/dict",
                    rerun="never",
                    results=[],
                ),
                make_task("call", call_command, "acquire/x"),
            ]
        cluster.run("run", cluster.write_job(job), "--results", results, "--resume", exit_code=exit_code)

    qc_command = "cp in/index/bwt out/x"
    run_job(qc_command, None, 0)
    run_job(qc_command, "false", 1)
    assert cluster.get_status(2)["state"] == "held" and count_lines(counter) == 1
    run_job(qc_command if IS_CONTROL else "wc -c < in/index/bwt > out/x", "cp in/acquire/x out/x", 0)
    run_count, result = count_lines(counter), read_tree(results)["call/x"].strip()
    if run_count != 1 or result != "1":
        return f"`acquire` ran {run_count} times, and call/x is from its run {result}"


run_scenario(show_bug)
