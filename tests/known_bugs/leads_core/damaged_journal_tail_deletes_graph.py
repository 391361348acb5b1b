"""A damaged last journal group is cut and its graph deleted, before the scheduler says "Nothing was deleted".

Promise: docs/formats.md: workers detect damage to a synced last group, and then "Nothing was deleted".
One byte of the last journal group, which has an acknowledged submit, is damaged after a crash of the scheduler. The
scheduler exits with "Nothing was deleted". The job's graph and the damaged group must then still be on disk, so that
the directory can be repaired. --control damages nothing.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("w0", "--cpus", 1, "--disk-limit", "1GB")
    cluster.wait_for_workers("w0")
    job_path = cluster.write_file("job.toml", '[tasks.train]\nresources = { gpu = 1 }\ncommand = "true"\n')
    result = cluster.run_command("submit", job_path)
    cluster.kill_scheduler()  # Within 100 ms, so that no marker follows the group.
    print("submitted job", result.stdout.strip())
    graph_directory = cluster.directory / "state" / "graphs"
    (graph_path,) = graph_directory.iterdir()
    segment_path = max((cluster.directory / "state" / "journal").iterdir())
    segment = bytearray(segment_path.read_bytes())
    token = graph_path.name.split(".")[0].encode()
    token_offset = segment.rindex(token)
    if not IS_CONTROL:
        segment[token_offset] ^= 1
        segment_path.write_bytes(segment)
    cluster.start_scheduler()
    holds_within(lambda: cluster.scheduler.poll() is not None, 8)
    print(f"exit_code={cluster.scheduler.poll()}", *cluster.read_log("scheduler").splitlines()[-3:], sep="\n")
    has_graph = graph_path.exists()
    has_record = token[1:] in segment_path.read_bytes()
    print(f"has_graph={has_graph} has_record={has_record}")

exit_with_verdict(
    not (has_graph and has_record),
    "the acknowledged job's record and graph were deleted",
    "the record and the graph are on disk",
)
