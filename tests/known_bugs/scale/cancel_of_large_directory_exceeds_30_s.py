"""After a cancel, a worker needs over 30 s to delete a job whose tasks read a directory with 800,000 empty files.

One thread deletes each sandbox's entries for those files, and only then the unpacked copy. The script has a tenth of
the files on a tmpfs, and allows a tenth of that time, as CPU time. With --control, the directory has 100 files.

Duration: 30 s
"""

import os

from scale_support import read_cpu_seconds, start_cluster_in_memory
from scenario import IS_CONTROL, count_lines, holds_within, make_task, run_scenario, wait_until

FILE_COUNT = 100 if IS_CONTROL else 80_000
MAX_CPU_SECONDS = 3


def show_bug(cluster):
    counter = cluster.directory / "counter"
    (worker,) = start_cluster_in_memory(cluster, worker_count=1)
    job = [make_task("unpack", f"mkdir out/x; cd out/x; seq {FILE_COUNT} | xargs touch", results=[])]
    job += [make_task(name, f"echo >> {counter}; sleep 600", "unpack/x") for name in ("first", "second")]
    job_id = cluster.submit(job)
    wait_until(lambda: count_lines(counter) >= 2, "both readers run", timeout=240)
    initial_cpu_seconds = read_cpu_seconds(worker.process)
    cluster.run("cancel", job_id)
    holds_within(lambda: not os.listdir(worker.directory / "jobs"), 100)
    if (cpu_seconds := read_cpu_seconds(worker.process) - initial_cpu_seconds) > MAX_CPU_SECONDS:
        return f"the worker used {cpu_seconds:.1f} s of CPU time to delete a job with {FILE_COUNT} files"


run_scenario(show_bug)
