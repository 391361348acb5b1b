"""Workers that have joined another copy of the state directory, and --confirm-journal."""

import re
import shutil

import pytest
from group_harness import MEMBERS, Group
from harness import TIMEOUT_SECONDS, read_tree, wait_until

JOB = '[tasks.task]\ncommand = "echo saved > out/x"\noutputs = ["x"]\nresults = ["x"]\nrerun = "never"\n'


def find_code(log):
    return re.findall(r"--confirm-journal ([0-9a-f]{8})", log)[-1]


def run_failing_scheduler(cluster, *arguments):
    return cluster.run("scheduler", "--state-directory", cluster.state_directory, *arguments, exit_code=1).stderr


def save_state(cluster, name):
    return shutil.copytree(cluster.state_directory, cluster.directory / name)


def restore_state(cluster, directory):
    shutil.rmtree(cluster.state_directory)
    shutil.copytree(directory, cluster.state_directory)


def save_result(cluster, worker):
    """Returns the id of a job whose only result is on `worker`, once that has stored the job's token."""
    job_id = cluster.submit(JOB)
    wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting")
    wait_until(lambda: f"job_{job_id}=" in (worker.directory / "identity").read_text())
    return job_id


def collect_result(cluster, job_id):
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    assert read_tree(cluster.directory / "results") == {"task/x": "saved\n"}


def wait_for_refusal(cluster, name):
    wait_until(lambda: "has joined another copy of the scheduler's" in cluster.read_log(name))


@pytest.fixture
def forked(stopped_cluster):
    """No process runs. Worker "holder" has the result of job 1. Workers "first" and "second" have joined a backup."""
    cluster = stopped_cluster
    cluster.default_scheduler_arguments = ["--protect=none"]
    cluster.start_scheduler()
    cluster.kill_scheduler()
    backup = save_state(cluster, "backup")
    cluster.start_scheduler()
    holder = cluster.start_worker(name="holder")
    save_result(cluster, holder)
    cluster.kill_scheduler()
    holder.kill()
    current = save_state(cluster, "current")

    restore_state(cluster, backup)
    cluster.start_scheduler()
    workers = [cluster.start_worker(name=name) for name in ("first", "second")]
    for worker in workers:
        worker.wait_for_saved_identity()
    cluster.kill_scheduler()
    for worker in workers:
        worker.kill()
    save_state(cluster, "fork")
    restore_state(cluster, current)
    return cluster


def confirm_journal(cluster, worker_name):
    """Starts a worker that conflicts with the journal, and then the scheduler with the code that it has printed."""
    cluster.start_worker(name=worker_name, wait=False)
    message = run_failing_scheduler(cluster)
    assert f"worker {worker_name} has seen" in message
    cluster.start_scheduler("--confirm-journal", find_code(message), "--lease=10m")
    return find_code(message)


def test_one_confirmation_keeps_the_jobs_and_refuses_every_worker_of_the_other_copy(forked):
    cluster = forked
    confirm_journal(cluster, "first")
    wait_for_refusal(cluster, "first")
    cluster.kill_scheduler()
    cluster.start_scheduler("--lease=10m")  # Without the option.
    cluster.start_worker(name="second", wait=False)
    wait_for_refusal(cluster, "second")
    cluster.start_worker(name="holder")
    collect_result(cluster, 1)
    cluster.workers["first"].kill()
    cluster.start_worker("--reset", name="first")


def test_copy_of_a_confirmed_journal_is_still_detected_as_outdated(forked):
    cluster = forked
    code = confirm_journal(cluster, "first")
    cluster.kill_scheduler()
    backup = save_state(cluster, "later-backup")
    cluster.start_scheduler()
    cluster.start_worker(name="third")
    cluster.kill_scheduler()
    restore_state(cluster, backup)
    for _ in range(2):  # The option has stayed in the service's file.
        assert "worker third has seen" in run_failing_scheduler(cluster, "--confirm-journal", code)


def test_confirmation_of_the_wrong_copy_loses_nothing(forked):
    cluster = forked
    restore_state(cluster, cluster.directory / "fork")
    confirm_journal(cluster, "holder")
    wait_for_refusal(cluster, "holder")
    first = cluster.start_worker(name="first")
    wait_until(lambda: "confirmation_count=1" in (first.directory / "identity").read_text())
    cluster.kill_scheduler()
    first.kill()

    restore_state(cluster, cluster.directory / "current")
    confirm_journal(cluster, "first")
    wait_for_refusal(cluster, "first")
    collect_result(cluster, 1)


def test_group_continues_a_confirmed_journal(forked):
    cluster = forked
    group = Group(cluster, "--lease=10m")
    group.start_members()
    group.wait_for_all_members()
    cluster.start_worker(name="first", wait=False)
    wait_until(lambda: [process.poll() for process in group.processes.values()].count(1) == 2, "two leaders exit")
    logs = [cluster.read_log(f"member-{index}") for index in MEMBERS if group.processes[index].poll() == 1]
    [code] = set(map(find_code, logs))
    group.kill_members()
    group.arguments += ("--confirm-journal", code)
    group.start_members()
    wait_for_refusal(cluster, "first")
    group.kill_members(group.wait_for_all_members()[0])
    cluster.start_worker(name="holder")
    collect_result(cluster, 1)


@pytest.mark.parametrize("key", ["worker_id", "journal_position", "job_1"])
def test_worker_with_a_damaged_identity_does_not_stop_the_scheduler(start_cluster, key):
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--protect=none"])
    worker = cluster.start_worker()
    job_id = save_result(cluster, worker)
    cluster.kill_scheduler()
    worker.kill()
    cluster.start_scheduler("--lease=10m")
    path = worker.directory / "identity"
    text = path.read_text()
    path.write_text(re.sub(f"({key}=.*)(.)", lambda match: match[1] + ("8" if match[2] == "9" else "9"), text))
    assert cluster.start_worker(name=worker.name, wait=False).process.wait(TIMEOUT_SECONDS) == 1
    assert f"{path} is damaged" in cluster.read_log(worker.name)
    path.write_text(text)
    cluster.start_worker(name=worker.name)
    collect_result(cluster, job_id)
