"""During the rollback of a chain of N tasks, each slow tick takes CPU time that grows with N squared.

Each task of the chain copies its predecessor's output, and the first writes other bytes in each attempt. The only
worker is lost while the last task runs, so the chain reruns. Each output of a rerun is retained for the rollback, and
review_retained_objects repeats a search from each of them to the first outdated descendant. With --control, the first
task writes the same bytes, so the chain reruns without a rollback.

Duration: 60 s
"""

import subprocess

from scale_support import read_cpu_seconds, start_cluster_in_memory
from scenario import IS_CONTROL, holds_within, make_task, make_wait_command, run_scenario

TASK_COUNT = 3000
MAX_CPU_RATIO = 2.5


def show_bug(cluster):
    started, gate = cluster.directory / "started", cluster.directory / "gate"
    (worker,) = start_cluster_in_memory(cluster, worker_count=1)
    job = [make_task("t0", "echo 1 > out/x" if IS_CONTROL else "echo $HANDOFF_ATTEMPT > out/x", results=[])]
    for index in range(1, TASK_COUNT + 1):
        job.append(make_task(f"t{index}", ["cp", f"in/t{index - 1}/x", "out/x"], f"t{index - 1}/x", results=[]))
    job[-1]["command"] = f"touch {started}; {make_wait_command(gate)}; touch out/x"
    client = cluster.spawn("client", "wait", cluster.submit(job))
    if not holds_within(started.exists, 120):
        return print(f"the machine is too busy to run {TASK_COUNT} tasks in 120 s")
    first_cpu_seconds = read_cpu_seconds(cluster.scheduler, is_main_thread_only=True)
    worker.kill()
    cluster.wait_for_workers([worker.name], "lost")
    subprocess.run(["find", worker.directory, "-mindepth", "1", "-delete"])
    gate.touch()
    cluster.start_worker(name=worker.name)

    def get_cpu_ratio():
        return read_cpu_seconds(cluster.scheduler, is_main_thread_only=True) / first_cpu_seconds - 1

    holds_within(lambda: client.poll() is not None or get_cpu_ratio() > MAX_CPU_RATIO, 100)
    if get_cpu_ratio() > MAX_CPU_RATIO:
        rerun_count = cluster.get_status(1)["rerun_count"]
        return f"{rerun_count} reruns took {get_cpu_ratio():.1f} times the CPU time of the first {TASK_COUNT} runs"


run_scenario(show_bug)
