"""`memory` counts each page of a task once, whichever threads and mappings it has."""

import sys

from test_background_processes import get_exit
from test_inputs import AS_USER

MAPPING_PROGRAM = """
import mmap, os, time
size_bytes = 100 << 20
descriptor = os.memfd_create("heap")
os.ftruncate(descriptor, size_bytes)
views = [mmap.mmap(descriptor, size_bytes) for index in range(3)]
for view in views:
    for offset in range(0, size_bytes, 4096):
        view[offset] = 1
time.sleep(1)
"""
THREAD_PROGRAM = """
import ctypes, pathlib, threading, time
def hold_memory():
    while "RssAnon" in pathlib.Path("/proc/self/status").read_text():
        time.sleep(0.01)
    data = b"x" * (300 << 20)
    time.sleep(600)
threading.Thread(target=hold_memory).start()
ctypes.CDLL(None).pthread_exit(None)
"""


def run_program(start_cluster, program, exit_code):
    cluster = start_cluster(worker_count=1)
    task = {"name": "t", "command": [sys.executable, "-c", program], "memory": "200M", "retries": 0}
    cluster.run("run", cluster.write_job([task]), "--results", cluster.directory / "results", exit_code=exit_code)
    return cluster


def test_memory_that_one_process_maps_three_times_counts_once(start_cluster):
    cluster = run_program(start_cluster, MAPPING_PROGRAM, exit_code=0)
    assert cluster.get_tasks(1)["t"]["attempt_count"] == 1


def test_memory_counts_after_the_main_thread_has_exited(start_cluster):
    cluster = run_program(start_cluster, THREAD_PROGRAM, exit_code=1)
    assert get_exit(cluster, "t")["outcome"] == "out_of_memory"


def test_memory_of_an_undumpable_process_counts(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = AS_USER
    cluster.start_worker()
    program = "import ctypes, time; ctypes.CDLL(None).prctl(4, 0); data = b'x' * (300 << 20); time.sleep(600)"
    task = {"name": "t", "command": f'{sys.executable} -c "{program}"; true', "memory": "200M", "retries": 0}
    cluster.run("run", cluster.write_job([task]), "--results", results, exit_code=1)
    assert get_exit(cluster, "t")["outcome"] == "out_of_memory"


def test_memory_that_undumpable_forks_share_counts_once(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = AS_USER
    cluster.start_worker()
    program = "import ctypes, os, time; ctypes.CDLL(None).prctl(4, 0); data = b'x' * (80 << 20)"
    command = f'{sys.executable} -c "{program}; os.fork(); os.fork(); time.sleep(1)"; true'
    task = {"name": "t", "command": command, "memory": "200M", "retries": 0}
    cluster.run("run", cluster.write_job([task]), "--results", results)
    assert cluster.get_tasks(1)["t"]["attempt_count"] == 1
