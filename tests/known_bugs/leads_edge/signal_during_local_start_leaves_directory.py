"""A signal while `run --local` starts its cluster leaves the temporary directory.

The signal is sent 0 to 4 ms after the directory appears. With --control, it is sent once the task runs.
"""

import os
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, becomes_true, run_scenario, wait_until

RUN_COUNT = 5


def check_directories():
    leftovers = []
    with Cluster(worker_count=0) as cluster:
        temporary_directory, marker = cluster.directory / "tmp", cluster.directory / "started"
        cluster.write_file("job.toml", f"[tasks.step]\ncommand = 'touch {marker}; sleep 30'\n")
        for index in range(RUN_COUNT):
            marker.unlink(missing_ok=True)
            run = cluster.start_process("run", "run", "job.toml", "--local", 1)
            while not os.listdir(temporary_directory) and run.poll() is None:
                pass
            time.sleep(index * 0.001)
            if IS_CONTROL:
                wait_until(marker.exists, "the task has started")
            run.send_signal(signal.SIGINT if index % 2 else signal.SIGTERM)
            run.wait(30)
            if not becomes_true(lambda: not os.listdir(temporary_directory), 5):
                for path in temporary_directory.iterdir():
                    leftovers.append(f"delay_ms={index}: {os.listdir(path)}")
                    shutil.rmtree(path)
    if leftovers:
        return f"{len(leftovers)} of {RUN_COUNT} runs left their directory: {leftovers}"


run_scenario(check_directories)
