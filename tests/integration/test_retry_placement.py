"""Where a task runs after it has failed."""


def test_retry_avoids_the_failed_worker_and_a_disk_that_cannot_hold_its_input(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=0)
    cluster.start_worker("--resource", "first=1", "--zone", "one", name="bad", cpus=1)
    cluster.start_worker("--disk-limit", "50M", "--zone", "one", name="small", cpus=1)
    cluster.start_worker("--zone", "one", name="good", cpus=1)
    starts = tmp_path / "starts"
    producer = {"name": "producer", "command": "head -c 60000000 /dev/zero > out/x", "outputs": ["x"]}
    consumer = {"name": "consumer", "command": f"echo $HANDOFF_WORKER >> {starts}; [ $HANDOFF_WORKER != bad ]"}
    job_id = cluster.submit(
        [producer | {"resources": {"first": 1}}, consumer | {"inputs": ["producer/x"], "retries": 2}]
    )
    cluster.run("wait", job_id)
    assert starts.read_text().split() == ["bad", "good"]
