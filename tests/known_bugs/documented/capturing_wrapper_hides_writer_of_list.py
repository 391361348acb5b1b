"""Under a wrapper that reads stdout until EOF, a failed writer is saved if the command is a list without a shell first.

With --control, the list starts with bash.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario

PROGRAM = "import subprocess, sys; sys.exit(subprocess.run(sys.argv[1:], capture_output=True).returncode)"


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    command = ([] if IS_CONTROL else ["env"]) + ["bash", "-c", "(echo a; sleep 2; exit 1) > out/x &"]
    results = run_job(cluster, [make_task("t", command, wrapper=["python3", "-c", PROGRAM])], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return f"the job finished with {results}"


run_scenario(show_bug)
