"""O2: a paused drain makes the scheduler copy one object to the draining worker again and again.

Neither the job nor the drain ends, and the workers transfer gigabytes. `--control` leaves out the drain.
"""

from cluster import END_STATES, IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster(["--lease", "2s"]) as cluster:
    cluster.write_file("input", "x" * 4_000_000)
    job = cluster.write_file(
        "job.toml",
        f"""
[files]
input = "input"

[tasks.left]
inputs = ["files/input"]
outputs = ["data", "marker"]
resources = {{ left = 1 }}
disk = "9300KiB"
command = "head -c 9M /dev/zero > out/data; touch out/marker"

[tasks.right]
inputs = ["files/input"]
outputs = ["data", "marker"]
resources = {{ right = 1 }}
disk = "9300KiB"
command = "head -c 9M /dev/zero > out/data; touch out/marker"

[tasks.gate]
inputs = ["left/marker", "right/marker"]
outputs = ["marker"]
resources = {{ right = 1 }}
disk = "16KiB"
command = "touch out/marker; {cluster.make_barrier_command("continue")}"

[tasks.scratch]
inputs = ["gate/marker"]
outputs = ["marker"]
command = "head -c 5M /dev/zero > scratch; sleep 0.5; rm scratch; touch out/marker"

[tasks.read_left]
inputs = ["left/data", "scratch/marker", "files/input"]
disk = "4KiB"
command = "true"

[tasks.read_right]
inputs = ["right/data", "scratch/marker", "files/input"]
disk = "4KiB"
command = "true"
""",
    )
    cluster.start_scheduler()
    cluster.start_worker("staying", "--cpus", "1", "--disk-limit", "16MiB", "--resource", "right=1")
    cluster.start_worker("leaving", "--cpus", "1", "--disk-limit", "16MiB", "--resource", "left=1")
    cluster.wait_for_workers("staying", "leaving")
    job_id = cluster.query_json("submit", job)["id"]
    cluster.wait_for_task_state(job_id, "gate", "running")
    if not IS_CONTROL:
        cluster.run_command("worker", "drain", "leaving").check_returncode()
    cluster.write_file("continue", "")
    holds_within(lambda: cluster.get_job_state(job_id) in END_STATES, 12)
    status = cluster.query_json("status", job_id)
    print(cluster.run_command("workers").stdout, cluster.format_events(job_id))
    exit_with_verdict(
        status["state"] not in END_STATES,
        f"the job has state={status['state']} and bytes_transferred={status['bytes_transferred']}",
        f"the job has state={status['state']}",
    )
