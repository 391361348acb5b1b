"""After a scheduler restart, the finished attempt of a `rerun = "never"` task is discarded for space and runs again.

The first task of the array has a scratch file of 45 MB, so the second gets a reservation of 90 MB, and writes 86 MB.
The restart forgets that peak, so the commit counts as an overrun. With --control, the scheduler is not restarted.

Duration: 10 s
"""

import time

from scenario import IS_CONTROL, count_lines, make_wait_command, run_scenario, wait_until


def show_bug(cluster):
    directory = cluster.directory
    counter, started, index_gate, fetch_gate = (directory / name for name in ("counter", "started", "gate-1", "gate-2"))
    cluster.start_scheduler("--lease=4s")
    for name in ("first", "second"):
        cluster.start_worker("--disk-limit=100M", name=name)
    job = f'''
axes.sample = ["S1", "S2"]
[tasks.index]
outputs = ["x"]
results = ["x"]
disk = "1K"
command = "{make_wait_command(index_gate)}; touch out/x"
[tasks.fetch]
for = ["sample"]
outputs = ["x"]
results = ["x"]
rerun = "never"
max_concurrent = 1
command = """
case $sample in
  S1) head -c 45000000 /dev/urandom > scratch; sleep 0.5; touch out/x ;;
  S2) touch {started}; {make_wait_command(fetch_gate)}; head -c 86000000 /dev/urandom > out/x; echo run >> {counter} ;;
esac
"""
'''
    client = cluster.spawn("client", "run", cluster.write_job(job), "--results", directory / "results")
    wait_until(started.exists)
    cluster.wait_for_task(1, "fetch/S1", "finished")
    if not IS_CONTROL:
        cluster.kill_scheduler()
        cluster.start_scheduler()
        cluster.wait_for_workers(["first", "second"])
    fetch_gate.touch()
    wait_until(counter.exists)
    time.sleep(3)
    index_gate.touch()
    assert client.wait(120) == 0 and (directory / "results/fetch/S2/x").stat().st_size == 86_000_000
    events = [event["message"] for event in cluster.get_json("events", 1) if event["kind"] == "attempt_failed"]
    if count_lines(counter) != 1:
        return f"fetch/S2 ran to its end {count_lines(counter)} times; events={events}"


run_scenario(show_bug)
