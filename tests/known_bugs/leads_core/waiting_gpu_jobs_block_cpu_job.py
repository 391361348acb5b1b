"""16 jobs that wait for a GPU block every later job on an idle cluster.

Promise: A task starts when what it requests is free.
One task has the only GPU, and 16 jobs wait for it. A further job needs one CPU, and 7 of 8 CPUs are idle.
--control has 15 waiting jobs.

Duration: 40 s
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

WAITING_JOB_COUNT = 15 if IS_CONTROL else 16

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("gpu", "--cpus", 4, "--disk-limit", "1GB", "--resource", "gpu=1")
    cluster.start_worker("cpu", "--cpus", 4, "--disk-limit", "1GB")
    cluster.wait_for_workers("gpu", "cpu")
    gpu_path = cluster.write_file(
        "gpu.toml",
        f"""
[tasks.train]
resources = {{ gpu = 1 }}
command = "{cluster.make_barrier_command("barrier")}"
""",
    )
    cluster.run_command("submit", gpu_path)
    cluster.wait_for_task_state(1, "train", "running")
    for _ in range(WAITING_JOB_COUNT):
        cluster.run_command("submit", gpu_path)
    job_id = int(cluster.run_command("submit", "--array", "1-4", "--", "true").stdout)
    has_finished = holds_within(lambda: cluster.get_job_state(job_id) == "finished", 40)
    print("task states:", cluster.get_task_states(job_id), "notes:", cluster.query_json("status", job_id)["notes"])
    cluster.write_file("barrier", "")
    print("after the GPU is free:", cluster.wait_for_job_end(job_id)["state"])

exit_with_verdict(
    not has_finished,
    f"no task of the CPU job started in 40 s behind {WAITING_JOB_COUNT} jobs that wait for the GPU",
    "the CPU job finished",
)
