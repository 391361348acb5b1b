"""With keep_logs, a log that the task reopens is a pipe: fsync fails, and a nonblocking write fails or is lost.

With --control, the tasks have no keep_logs.
"""

import sys

from scenario import IS_CONTROL, make_task, run_job, run_scenario

# Like Node.js at process.exit, it ignores the short write and restores the blocking mode.
BRIEF_WRITER = "import os; os.set_blocking(1, False); os.write(1, bytes(1000000)); os.set_blocking(1, True)"


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    # Node.js, ssh and asyncio set O_NONBLOCK on a pipe, for all processes that share it.
    nonblocking = f"{sys.executable} -c 'import os; os.set_blocking(1, False)'"
    commands = {
        "fsync": f"{sys.executable} -c 'import os; os.fsync(1)'",
        "error": f"{nonblocking}; seq 3000000",
        "truncated": f"{sys.executable} -c '{BRIEF_WRITER}'",
    }
    tasks = [
        make_task(name, f"{text}; : >> /dev/stdout; echo a > out/x", keep_logs=not IS_CONTROL)
        for name, text in commands.items()
    ]
    # The truncation hides the loss from the comparison with the first attempt.
    tasks[2]["command"] += "; : > /dev/stdout"
    results = run_job(cluster, tasks, exit_code=None)
    bugs = [f"task {name} failed" for name in commands if f"{name}/x" not in results]
    for path, text in results.items():
        if "truncated" in path and "stdout" in path and len(text) < 1000000:
            bugs.append(f"{path} has {len(text)} of 1000000 bytes")
    return "; ".join(bugs)


run_scenario(show_bug)
