"""Outputs of rerun = "never" on disks that are too small for their copies."""

from collections.abc import Callable

from harness import Cluster, wait_until

JOB = """
[tasks.acquire]
command = "head -c 5000000 /dev/urandom > out/reads"
outputs = ["reads"]
rerun = "never"

[tasks.count]
inputs = ["acquire/reads"]
command = "wc -c < in/acquire/reads"
"""


def test_note_names_the_space_for_second_copies(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "2s"])
    cluster.start_worker("--disk-limit", "2MiB")
    cluster.start_worker("--disk-limit", "1GiB", "--ephemeral")
    job_id = cluster.submit(JOB)
    wait_until(
        lambda: any("Only 2.0 MiB can take second copies" in note for note in cluster.get_status(job_id)["notes"]),
        "a note names the space for second copies",
    )
