"""Promises 1 and 3: what reruns after a loss, in each `rerun` mode, and the error when nothing can."""

import time

import pytest
from fault_cluster import LEASE_SECONDS, MEGABYTE, pin_task
from harness import wait_until


def destroy_workers(cluster, *names):
    """Kills the workers and shows the scheduler their emptied directories, so that it awaits none of them."""
    for name in names:
        cluster.kill_worker(name)
        cluster.scan_worker(name)  # The checker must see the replicas before they go.
    cluster.wait_for_workers(names, "lost")
    for name in names:
        cluster.add_worker(name, "--reset")
        cluster.kill_worker(name)
    cluster.wait_for_workers(names, "lost")


def lose_producer_between_consumers(cluster, workload, producer_keys, early_keys, *holder_arguments):
    """Delivers the result of `early`, and then loses the output that `late` has yet to read."""
    cluster.add_worker("lost", *holder_arguments)
    first, second = workload.add_task("producer", outputs={"first": 1000, "second": 1000}, **producer_keys)
    workload.add_task("grandchild", workload.add_task("early", [first], **early_keys), is_result=True)
    workload.add_task("late", [second], is_result=True, **pin_task(1))
    job_id = cluster.submit_workload(workload)
    cluster.start_collector(workload)
    wait_until(lambda: cluster.get_status(job_id)["delivered_result_count"] == 1)
    cluster.kill_worker("lost")
    cluster.add_worker("replacement", shape=1)
    return job_id


@pytest.mark.parametrize(
    ("is_random", "rerun", "expected_early_count"),
    [(False, "consistent", 1), (True, "consistent", 2), (True, "equivalent", 1)],
)
def test_finished_consumers_rerun_only_if_needed(cluster, workload, is_random, rerun, expected_early_count):
    job_id = lose_producer_between_consumers(cluster, workload, {"is_random": is_random, "rerun": rerun}, {})
    cluster.finish_workload(workload)
    expected = {"producer": 2, "early": expected_early_count, "grandchild": expected_early_count, "late": 1}
    assert cluster.count_attempts() == expected
    changes = cluster.get_json("events", job_id, "--kind", "output_changed")
    assert ("producer" in [event["task"] for event in changes]) == is_random
    hinted_tasks = [event["task"] for event in changes if "constant_directory=true" in event["message"]]
    assert hinted_tasks == (["producer"] if expected_early_count == 2 else [])
    cluster.check_promises()


@pytest.mark.scheduler_arguments("--protect=none")
def test_rerun_that_would_roll_back_a_never_task_is_rejected(cluster, workload):
    lose_producer_between_consumers(cluster, workload, {"is_random": True}, {"rerun": "never"}, "--ephemeral")
    errors = str(cluster.finish_workload(workload, "failed")["errors"])
    assert "early" in errors and "rerun=never" in errors
    cluster.check_promises("unexpected_end")


@pytest.mark.parametrize("rerun", ["consistent", "equivalent"])
@pytest.mark.scheduler_arguments("--replication=none")
def test_running_consumer_of_changed_bytes_is_revoked(cluster, workload, gate, rerun):
    cluster.add_worker("lost")
    cluster.add_worker("reader", shape=1)
    sizes = {"first": 1000, "second": 1000}
    first, second = workload.add_task("producer", outputs=sizes, is_random=True, rerun=rerun, **pin_task(0))
    workload.add_task("running", [first], is_result=True, gate=gate, **pin_task(1))
    workload.add_task("late", [second], is_result=True, **pin_task(2))
    cluster.submit_workload(workload)
    cluster.wait_for_start("running")
    cluster.kill_worker("lost")
    cluster.add_worker("replacement")
    assert cluster.wait_for_start("running", 2).read["attempts"] == {"producer": 2}
    gate.touch()
    cluster.add_worker("last", shape=2)
    cluster.finish_workload(workload)
    cluster.check_promises()


def submit_irreplaceable_input(cluster, workload, kind):
    """Returns the input's name once it is on the workers `first` and `second`. Its consumer needs shape 1."""
    cluster.add_worker("first")
    cluster.add_worker("second")
    if kind == "file":
        name = workload.add_file("x", MEGABYTE)
    else:
        [name] = workload.add_task("producer", outputs={"x": MEGABYTE}, is_random=True, rerun="never")
    workload.add_task("consumer", [name], is_result=True, **pin_task(1))
    workload.add_task("unrelated", is_result=True, **pin_task(1))
    job_id = cluster.submit_workload(workload)
    if kind == "never":
        cluster.wait_for_task(job_id, "producer", "finished")
    assert cluster.list_holders(MEGABYTE) == ["first", "second"]
    return name


@pytest.mark.parametrize("kind", ["file", "never"])
def test_irreplaceable_input_is_copied_again_after_each_loss(cluster, workload, kind):
    submit_irreplaceable_input(cluster, workload, kind)
    for lost, added in (("first", "third"), ("second", "fourth")):
        cluster.add_worker(added)
        cluster.kill_worker(lost)
        wait_until(lambda: len(cluster.list_holders(MEGABYTE)) == 2, f"{added} gets a copy")
    cluster.add_worker("last", shape=1)
    cluster.finish_workload(workload)
    cluster.check_promises()


def test_spare_copies_of_a_file_stay_while_its_first_holders_are_disconnected(cluster, workload, gate, tmp_path):
    file = workload.add_file("reference", MEGABYTE)
    outputs = [workload.add_task(f"reader-{shape}", [file], gate=gate, **pin_task(shape))[0] for shape in (1, 2)]
    workload.add_task("gather", outputs, gate=tmp_path / "last-gate", is_result=True)
    for name in ("first", "second"):
        cluster.add_worker(name)
    cluster.submit_workload(workload)
    for shape in (1, 2):
        cluster.add_worker(f"survivor-{shape}", shape=shape)
        cluster.wait_for_start(f"reader-{shape}")
    for name in ("first", "second"):
        cluster.control_links[name].is_refusing = True  # A report of its exit would make the worker lost at once.
        cluster.control_links[name].cut_connections()
        cluster.kill_worker(name)
    cluster.wait_for_workers(["first", "second"], "disconnected")
    gate.touch()
    cluster.wait_for_workers(["first", "second"], "lost")
    # A rerun of either reader would need the file.
    assert cluster.list_holders(MEGABYTE) == ["survivor-1", "survivor-2"]
    (tmp_path / "last-gate").touch()
    cluster.finish_workload(workload)
    cluster.check_promises()


@pytest.mark.parametrize("kind", ["file", "never"])
@pytest.mark.scheduler_arguments("--missing-input-timeout=1s")
def test_consumer_fails_and_names_the_missing_input(cluster, workload, kind):
    name = submit_irreplaceable_input(cluster, workload, kind)
    destroy_workers(cluster, "first", "second")
    cluster.add_worker("last", shape=1)
    status = cluster.finish_workload(workload, "failed")
    assert any("consumer" in error and name in error for error in status["errors"])
    assert cluster.read_result(workload, "unrelated/x")["errors"] == []
    cluster.check_promises()


@pytest.mark.scheduler_arguments("--missing-input-timeout=6s")
def test_wait_for_a_missing_input_continues_across_scheduler_restarts(cluster, workload):
    submit_irreplaceable_input(cluster, workload, "never")
    destroy_workers(cluster, "first", "second")
    cluster.add_worker("last", shape=1)
    job_id = cluster.get_json("jobs")[-1]["id"]

    def restart_and_get_errors():
        cluster.kill_scheduler()
        cluster.start_scheduler()
        time.sleep(3)  # Less than the timeout.
        return cluster.get_status(job_id)["errors"]

    assert any(restart_and_get_errors() for _ in range(15))
    cluster.finish_workload(workload, "failed")
    cluster.check_promises()


@pytest.mark.parametrize("restarts_scheduler", [False, True])
@pytest.mark.scheduler_arguments("--missing-input-timeout=60s")
def test_consumer_waits_for_a_holder_to_return(cluster, workload, restarts_scheduler):
    submit_irreplaceable_input(cluster, workload, "never")
    cluster.kill_worker("first")
    cluster.kill_worker("second")
    cluster.add_worker("last", shape=1)
    cluster.wait_for_workers(["first", "second"], "lost")
    if restarts_scheduler:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    time.sleep(LEASE_SECONDS)
    cluster.add_worker("second")
    cluster.finish_workload(workload)
    assert cluster.count_attempts() == {"producer": 1, "consumer": 1, "unrelated": 1}
    cluster.check_promises()


def test_put_of_an_attempt_that_is_lost_reaches_no_consumer(cluster, workload, gate):
    cluster.add_worker("lost")
    command = f"echo $HANDOFF_ATTEMPT | handoff put x -; [ $HANDOFF_ATTEMPT != 1 ] || {{ touch {gate}; sleep 600; }}"
    outputs = workload.add_task("producer", command=command)
    workload.add_task("consumer", outputs, {}, command="grep -x 2 in/producer/x", retries=0)
    cluster.submit_workload(workload)
    wait_until(gate.exists)
    cluster.kill_worker("lost")
    cluster.add_worker("lost")
    cluster.finish_workload(workload)
    cluster.check_promises()
