"""The scheduler's memory grows with every worker directory that has ever joined.

With --control, the same directories join again.

Duration: 40 s
"""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenario import IS_CONTROL, run_scenario, wait_until

CONCURRENT_WORKER_COUNT = 16
WARMUP_JOIN_COUNT = 32
MEASURED_JOIN_COUNT = 160
MAX_BYTES_PER_JOIN = 1500


def show_bug(cluster):
    def run_workers(slot, indexes):
        for index in indexes[slot::CONCURRENT_WORKER_COUNT]:
            name = f"worker-{slot if IS_CONTROL else index}"
            (cluster.directory / f"{name}.log").write_text("")
            worker = cluster.start_worker(name=name, wait=False)
            wait_until(lambda name=name: "connected to the scheduler" in cluster.read_log(name))
            worker.wait_for_saved_identity()
            worker.process.terminate()
            assert cluster.wait_for_command(worker.process) == 0

    def measure_memory_after_joins(indexes):
        with ThreadPoolExecutor(CONCURRENT_WORKER_COUNT) as executor:
            list(executor.map(lambda slot: run_workers(slot, indexes), range(CONCURRENT_WORKER_COUNT)))
        return 1024 * int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{cluster.scheduler.pid}/status").read_text())[1])

    # Without these jemalloc options, cached free pages vary by more than the growth.
    cluster.launchers["scheduler"] = ["env", "MALLOC_CONF=dirty_decay_ms:0,muzzy_decay_ms:0,tcache:false"]
    # The dashboard's series take more memory, but only for the last 1,000 workers that have left.
    cluster.start_scheduler("--http=off")
    indexes = range(WARMUP_JOIN_COUNT + MEASURED_JOIN_COUNT)
    initial_bytes = measure_memory_after_joins(indexes[:WARMUP_JOIN_COUNT])
    growth_bytes = measure_memory_after_joins(indexes[WARMUP_JOIN_COUNT:]) - initial_bytes
    print(f"growth_bytes={growth_bytes} worker_count={len(cluster.get_json('workers'))}")
    if growth_bytes > MAX_BYTES_PER_JOIN * MEASURED_JOIN_COUNT:
        return f"the scheduler keeps {growth_bytes // MEASURED_JOIN_COUNT} bytes for each worker that has left"


run_scenario(show_bug)
