"""Random jobs with drains and with random faults."""

import pytest
from chaos import Chaos, parse_arguments
from check_history import check_history
from check_resume import list_previous_jobs
from harness import wait_until
from workload import generate_workload


@pytest.mark.parametrize(("method", "worker_count"), [("command", 5), ("signal", 4), ("signal", 5)])
def test_drain_repeats_no_task(cluster, method, worker_count):
    names = [f"worker-{index}" for index in range(worker_count)]
    for name in names:
        cluster.add_worker(name, shape=1)
    workload = generate_workload("job", seed=2, group_count=8, max_bytes=1_000_000, max_seconds=0.5)
    cluster.submit_workload(workload)
    for attempt_count, drained in ((20, names[:1]), (40, names[1:3])):
        wait_until(lambda count=attempt_count: len(cluster.count_attempts()) >= count)
        for name in drained:
            cluster.begin_fault("drain", name)
            if method == "command":
                cluster.run("worker", "drain", name)
            else:
                cluster.get_process(name).terminate()
        for name in drained:
            assert cluster.wait_for_exit(name) == 0
        # With one peer left, a signaled worker keeps the second copies of the input files for its next start.
        keepers = [name for name in drained if cluster.workers[name].list_job_entries()]
        assert keepers == [] or (method == "signal" and worker_count == 4 and len(drained) == 2)
        for name in keepers:
            cluster.add_worker(name, shape=1)
    assert cluster.finish_workload(workload)["rerun_count"] == 0
    assert all(attempt.exit_code is not None for attempt in cluster.load_history().jobs["job"].list_attempts())
    cluster.check_promises()


@pytest.mark.parametrize(
    "arguments",
    [
        "--seed 1",
        "--seed 2 --targets workers",
        "--seed 3 --targets scheduler --scheduler-gap-factor 1",
        "--seed 4 --resume-rate 1 --tight-disk-limit 2500000",
        "--seed 5 --max-priority 2 --job-count 3",
    ],
    ids=["all", "workers", "scheduler", "resume", "priorities"],
)
def test_random_faults_break_no_promise(stopped_cluster, arguments):
    options = parse_arguments([str(stopped_cluster.directory), "--duration=25", "--job-count=2", *arguments.split()])
    history = Chaos(stopped_cluster, options).run()
    assert not (violations := check_history(history)), "\n".join(map(str, violations))
    finished_jobs = {name: job for name, job in history.jobs.items() if job.outcome["state"] == "finished"}
    assert history.faults and finished_jobs
    if options.resume_rate == 1:
        assert any(
            job.list_attempts() and previous.name in finished_jobs
            for job in finished_jobs.values()
            for previous in list_previous_jobs(job)
        ), "no resume repaired a result of a finished job"
