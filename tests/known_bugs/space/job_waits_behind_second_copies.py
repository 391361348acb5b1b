"""C30: a job that fits one disk waits while a job that needs a GPU keeps a copy of its input file on each disk.

With --control, the input file has 1 MiB instead of 60 MiB.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within, wait_until

INPUT_BYTES = (1 if IS_CONTROL else 60) << 20
with Cluster(["--lease", "1s"]) as cluster:
    cluster.start_scheduler()
    for name in ("a", "b"):
        cluster.start_worker(name, "--cpus", "1", "--disk-limit", "100MiB")
    cluster.wait_for_workers("a", "b")
    (cluster.directory / "input").write_bytes(bytes(INPUT_BYTES))
    text = """[files]
input = "input"
[tasks.train]
inputs = ["files/input"]
resources = { gpu = 1 }
command = "true"
"""
    assert cluster.run_command("submit", cluster.write_file("first.toml", text)).returncode == 0
    wait_until(lambda: all(cluster.list_replica_files(name, INPUT_BYTES) for name in "ab"), 30, "two copies")
    text = '[tasks.write]\ndisk = "61MiB"\noutputs = ["x"]\ncommand = "head -c 60M /dev/zero > out/x"\n'
    assert cluster.run_command("submit", cluster.write_file("second.toml", text)).returncode == 0
    has_finished = holds_within(lambda: cluster.get_job_state(2) == "finished", 25)
    print(cluster.query_json("status", 2)["notes"])
exit_with_verdict(not has_finished, "a job of 61 MiB has not finished after 25 leases", "the job finished")
