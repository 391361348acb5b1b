"""Data links that are blocked, slow or corrupting."""

import pytest
from fault_cluster import LEASE_SECONDS, MEGABYTE, pin_task
from harness import wait_until
from workload import Workload


def submit_pair(cluster, workload, size, *worker_arguments, **consumer_keys):
    """Leaves the producer's only copy on `source`. The consumer fits only a worker of shape 1."""
    cluster.add_worker("source", *worker_arguments)
    outputs = workload.add_task("producer", outputs={"x": size}, is_random=True)
    workload.add_task("consumer", outputs, is_result=True, **pin_task(1), **consumer_keys)
    cluster.wait_for_task(cluster.submit_workload(workload), "producer", "finished")


@pytest.mark.parametrize("is_refusing", [False, True])
def test_holder_that_no_peer_reaches_is_replaced(cluster, workload, is_refusing):
    submit_pair(cluster, workload, MEGABYTE)
    cluster.begin_fault("partition", "source")
    cluster.data_links["source"].is_refusing = is_refusing
    cluster.data_links["source"].hold()
    cluster.add_worker("destination", shape=1)
    cluster.finish_workload(workload)
    cluster.end_fault("source")
    cluster.check_promises()


def test_busy_holder_is_not_lost(cluster, workload):
    cluster.add_worker("source")
    outputs = workload.add_task("producer", outputs={f"o{index}": MEGABYTE for index in range(24)})
    for index, output in enumerate(outputs):
        workload.add_task(f"consumer-{index}", [output], is_result=True, cpus=2)
    cluster.wait_for_task(cluster.submit_workload(workload), "producer", "finished")
    cluster.data_links["source"].to_client.bytes_per_second = 24 * MEGABYTE / (5 * LEASE_SECONDS)
    for index in range(6):
        cluster.add_worker(f"destination-{index}", shape=7, wait=False)
    cluster.finish_workload(workload)
    assert set(cluster.count_attempts().values()) == {1}
    # Each move of a waiting task to an idle worker would restart its download.
    assert cluster.data_links["source"].to_client.byte_count < 2 * len(outputs) * MEGABYTE
    cluster.check_promises()


def test_download_continues_after_a_reconnect(cluster, workload):
    size_bytes = 4 * MEGABYTE
    submit_pair(cluster, workload, size_bytes)
    link = cluster.data_links["source"].to_client
    link.hold_at_bytes = size_bytes / 2
    cluster.add_worker("destination", shape=1)
    wait_until(link.is_blocked, "half of the object is sent")
    cluster.control_links["destination"].cut_connections()
    wait_until(lambda: cluster.read_log("scheduler").count("destination is active") > 1, "the worker reconnects")
    link.release()
    cluster.finish_workload(workload)
    assert link.byte_count < 1.05 * size_bytes
    cluster.check_promises()


def test_hot_object_is_fetched_once_per_worker_although_a_relay_dies(cluster, workload):
    size, relays = 2 * MEGABYTE, [f"relay-{index}" for index in range(8)]
    cluster.start_stall_watchdog()
    cluster.add_worker("source")
    for name in relays:
        cluster.add_worker(name, shape=3, wait=False)
    cluster.wait_for_workers(relays)
    for link in cluster.data_links.values():
        link.to_client.bytes_per_second = MEGABYTE
    outputs = workload.add_task("producer", outputs={"x": size}, **pin_task(0))
    for index in range(5000):
        workload.add_task(f"reader-{index}", outputs, {}, command=["test", "-s", "in/producer/x"], cpus=2)
    cluster.submit_workload(workload)

    def count_copies(names):
        return sum(cluster.data_links[name].to_client.byte_count for name in names) / size

    cluster.kill_worker(wait_until(lambda: [name for name in relays if count_copies([name]) > 0.1])[0])
    assert cluster.wait_for_command(cluster.start_collector(workload)) == 0
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"producer": 1}
    assert max(count_copies([name]) for name in cluster.workers) <= 4.1
    assert count_copies(cluster.workers) <= len(relays) * 1.05
    cluster.check_promises()


def test_fetching_worker_reruns_the_producer_and_discards_late_bytes(cluster, workload, gate):
    submit_pair(cluster, workload, 8 * MEGABYTE, gate=gate)
    cluster.data_links["source"].to_client.hold_at_bytes = 2 * MEGABYTE
    cluster.add_worker("destination", shape=1)
    wait_until(lambda: cluster.find_files("destination", MEGABYTE), "the download starts")
    with cluster.partition_worker("source"):
        assert cluster.wait_for_start("producer", 2).worker == "destination"
        cluster.wait_for_start("consumer")
    wait_until(lambda: not cluster.find_files("source", MEGABYTE), "the superseded replica is deleted")
    assert len(cluster.find_files("destination", MEGABYTE)) == 1
    gate.touch()
    cluster.finish_workload(workload)
    assert cluster.read_result(workload, "consumer/x")["versions"] == {"producer": 2}
    cluster.check_promises()


@pytest.mark.parametrize("arguments", [[], ["--plaintext-data"]], ids=["tls", "plaintext"])
def test_flipped_bit_in_transit_costs_only_a_download(cluster, workload, arguments):
    submit_pair(cluster, workload, 4 * MEGABYTE, *arguments)
    stream = cluster.data_links["source"].to_client
    stream.flip_at_bytes = 2 * MEGABYTE
    cluster.add_worker("destination", *arguments, shape=1)
    cluster.finish_workload(workload)
    assert stream.byte_count > 4 * MEGABYTE
    assert cluster.count_attempts() == {"producer": 1, "consumer": 1}
    cluster.check_promises()


@pytest.mark.parametrize("slow_holder", ["first", "second"])
def test_download_moves_from_a_slow_holder_to_another(cluster, workload, slow_holder):
    size = 30 * MEGABYTE
    cluster.add_worker("first")
    cluster.add_worker("second", shape=1)
    outputs = workload.add_task("producer", outputs={"x": size}, rerun="never", **pin_task(0))
    workload.add_task("consumer", outputs, is_result=True, **pin_task(2))
    cluster.wait_for_task(cluster.submit_workload(workload), "producer", "finished")
    cluster.data_links[slow_holder].to_client.bytes_per_second = size / 600
    cluster.add_worker("destination", shape=2)
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize("kind", ["result", "upload"])
def test_worker_that_no_client_or_peer_reaches_blocks_no_job(cluster, workload, kind):
    cluster.add_worker("blocked")
    cluster.add_worker("first")
    cluster.add_worker("second")
    cluster.begin_fault("partition", "blocked")
    cluster.data_links["blocked"].is_refusing = True
    for index in range(6):
        inputs = [workload.add_file(f"f{index}", MEGABYTE)] if kind == "upload" else []
        workload.add_task(f"task-{index}", inputs, is_result=True, seconds=0.3)
    cluster.submit_workload(workload)
    cluster.finish_workload(workload)
    cluster.end_fault("blocked")
    cluster.check_promises()


def start_swarm(cluster, workload, members):
    """Submits a broadcast. Returns whether every member has served ranges, which is final once all have the object."""
    origin_link = cluster.data_links["origin"].to_client
    origin_link.bytes_per_second = 20 * MEGABYTE
    outputs = workload.add_task(f"{workload.name}-producer", outputs={"x": 70 * MEGABYTE}, **pin_task(0))
    consumers = [f"{workload.name}-consumer-{shape}" for shape in range(1, len(members) + 1)]
    for shape, consumer in enumerate(consumers, 1):
        workload.add_task(consumer, outputs, is_result=True, retries=0, **pin_task(shape))
    links = [cluster.data_links[name].to_client for name in members]
    for link in links:
        link.byte_count = 0
    cluster.submit_workload(workload)

    # In a chain or a tree of relays, some receiver serves nobody.
    def is_swarm():
        return all(link.byte_count > MEGABYTE for link in links)

    wait_until(lambda: is_swarm() or all(map(cluster.list_attempts, consumers)), "every member serves its ranges")
    origin_link.release()
    return is_swarm()


@pytest.mark.parametrize("fault", ["kill", "hold"])
def test_swarm_outlives_a_member(cluster, fault):
    members = [f"member-{shape}" for shape in range(1, 4)]
    cluster.add_worker("origin")
    for shape, name in enumerate(members, 1):
        cluster.add_worker(name, shape=shape)
    # The fault needs a transfer in which each member owns a range. See journal/bug-stall-ends-swarm-membership.md.
    for index in range(8):
        workload = Workload(f"job{index}")
        if start_swarm(cluster, workload, members):
            break
        assert cluster.finish_workload(workload)["rerun_count"] == 0
    else:
        pytest.fail(f"in each of transfer_count={index + 1}, some member served at most 1 MB")
    if fault == "kill":
        cluster.kill_worker(members[0])
        cluster.wait_for_start(f"{workload.name}-consumer-3")
        cluster.add_worker(members[0], shape=1)
    else:
        with cluster.partition_worker(members[0]):
            cluster.wait_for_start(f"{workload.name}-consumer-3")
    assert cluster.finish_workload(workload)["rerun_count"] == 0
    cluster.check_promises()
