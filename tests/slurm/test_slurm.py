"""The Slurm script, and the short cases of `handoff pool slurm`."""

import re
import signal

from harness import REPOSITORY, Cluster, make_wait_command, wait_until

SCRIPT = REPOSITORY / "packaging/slurm/handoff-worker.sbatch"


def test_array_of_workers_runs_job_and_drains_on_cancel(cluster, run_slurm_command, tmp_path):
    allocation = ["--array=1-2", "--cpus-per-task=2", "--mem=500M", "--time=10:00"]
    run_slurm_command("sbatch", *allocation, SCRIPT, "--listen", "127.0.0.1:0")
    wait_until(
        lambda: [row["state"] for row in cluster.get_json("workers")] == ["active"] * 2, "two workers are active"
    )
    assert {(row["cpus"], row["memory_bytes"]) for row in cluster.get_json("workers")} == {(2, 500 << 20)}
    time_limit = re.search(r"--time-limit (\d+)s", next(tmp_path.glob("slurm-*.out")).read_text())
    assert 400 < int(time_limit[1]) <= 585
    cluster.run("run", "--array", "1-20", "--", "true")

    run_slurm_command("scancel", "--me")
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["drained"] * 2, "both are drained")
    wait_until(lambda: not list((tmp_path / "scratch").iterdir()), "the workers' directories are removed")


def test_cancel_leaves_nothing_although_no_peer_takes_the_replicas(cluster, run_slurm_command, tmp_path):
    """KillWait has its default. One worker has a --drain-timeout beyond it."""
    for options in ([], ["--drain-timeout", "10m"]):
        run_slurm_command("sbatch", "--cpus-per-task=1", "--mem=500M", SCRIPT, "--listen", "127.0.0.1:0", *options)
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["active"] * 2, "two workers")
    tasks = [{"name": "root", "command": "echo genome > out/x", "outputs": ["x"], "results": ["x"]}]
    command = f"touch {tmp_path}/started; sleep 600"
    job_id = cluster.submit([*tasks, {"name": "reader", "command": command, "inputs": ["root/x"], "retries": 0}])
    wait_until((tmp_path / "started").exists)

    run_slurm_command("scancel", "--me")
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "every Slurm job has ended")
    assert list((tmp_path / "scratch").iterdir()) == []
    # Slurm's SIGTERM is no failure of the task.
    assert cluster.get_tasks(job_id)["reader"]["state"] != "failed"


def wait_for_worker_state(cluster: Cluster, state: str) -> None:
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == [state], f"the worker is {state}")


def test_worker_offers_its_allocation_whatever_the_submitter_exports(cluster, run_slurm_command, tmp_path):
    variables = ["SLURM_MEM_PER_NODE=100", "SQUEUE_PARTITION=urgent", "SLURM_TIME_FORMAT=relative"]
    allocation = ["--gpus=2", "--mem-per-gpu=300M", "--time=10:00"]
    run_slurm_command("env", *variables, "sbatch", *allocation, SCRIPT, "--listen", "127.0.0.1:0")
    wait_for_worker_state(cluster, "active")
    assert cluster.get_json("workers")[0]["memory_bytes"] == 600 << 20
    assert 400 < int(re.search(r"--time-limit (\d+)s", (tmp_path / "slurm-1.out").read_text())[1]) <= 585
    task = {"name": "t", "command": 'test "$CUDA_VISIBLE_DEVICES" = 0,1', "resources": {"gpu": 2}}
    cluster.run("run", cluster.write_job([task]))


def test_worker_follows_a_suspension_and_a_new_time_limit(cluster, run_slurm_command, tmp_path):
    run_slurm_command("sbatch", "--mem=500M", "--time=10:00", SCRIPT, "--listen", "127.0.0.1:0")
    wait_for_worker_state(cluster, "active")
    job_id = cluster.submit([{"name": "t", "command": "echo saved > out/x", "outputs": ["x"], "results": ["x"]}])
    cluster.wait_for_task(job_id, "t", "finished")
    run_slurm_command("scontrol", "update", "JobId=1", "TimeLimit=3:00:30")
    run_slurm_command("scontrol", "suspend", "1")
    wait_for_worker_state(cluster, "disconnected")
    run_slurm_command("scontrol", "resume", "1")
    wait_until(lambda: "the time limit now ends in 3h00m" in (tmp_path / "slurm-1.out").read_text())
    cluster.run("collect", job_id, "--results", tmp_path / "results")
    assert (tmp_path / "results/t/x").read_text() == "saved\n"
    assert cluster.get_status(job_id)["attempt_count"] == 1


def test_preempted_worker_drains_for_the_grace_time(cluster, run_slurm_command, tmp_path):
    run_slurm_command("sbatch", "--cpus-per-task=4", "--mem=500M", "--time=60", SCRIPT, "--listen", "127.0.0.1:0")
    wait_for_worker_state(cluster, "active")
    wait_until(lambda: "handoff-notice" in run_slurm_command("squeue", "--steps", "--format=%j"))
    command = f"touch {tmp_path}/started; until [ -e {tmp_path}/gate ]; do sleep 0.1; done"
    job_id = cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "started").exists)
    run_slurm_command("sbatch", "--partition=urgent", "--mem=500M", "--wrap", f"touch {tmp_path}/urgent")
    wait_for_worker_state(cluster, "draining")
    assert re.search(
        r"draining after a notice of its end, for at most 2[6-8]\d s", (tmp_path / "slurm-1.out").read_text()
    )
    (tmp_path / "gate").touch()
    wait_for_worker_state(cluster, "drained")
    status = cluster.get_status(job_id)
    assert (status["state"], status["attempt_count"]) == ("finished", 1)
    wait_until((tmp_path / "urgent").exists, "the allocation has ended before its grace time")


def test_cancel_of_a_local_run_removes_its_temporary_cluster(run_slurm_command, tmp_path):
    command = (
        f"TMPDIR={tmp_path}/scratch handoff run --local 1 --array 1 -- sh -c 'touch {tmp_path}/started; sleep 600'"
    )
    run_slurm_command("sbatch", "--mem=500M", "--wrap", command)
    wait_until((tmp_path / "started").exists)
    run_slurm_command("scancel", "--me")
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "every Slurm job has ended")
    wait_until(lambda: not list((tmp_path / "scratch").iterdir()), "the directory is removed", timeout=10)


def test_pool_keeps_its_jobs_across_a_restart_and_withdraws_queued_ones(cluster, run_slurm_command, tmp_path):
    cluster.environment |= {"SQUEUE_PARTITION": "urgent", "SBATCH_ARRAY_INX": "1-3", "PATH": "/usr/bin:/bin"}
    arguments = ["pool", "slurm", "--max-workers=3", "--worker-option=--listen=127.0.0.1:0", "--", "-c3", "--mem=500M"]
    arguments.append(f"--chdir={tmp_path}")
    cluster.submit([{"name": "unfit", "command": "true", "cpus": 4}])
    pool = cluster.spawn("pool", *arguments)
    gate = make_wait_command(tmp_path / "gate")
    job_id = cluster.submit([{"name": f"t{index}", "command": gate, "cpus": 3} for index in range(5)])

    def has_requested_two_workers():
        return any(note.endswith("has requested 2 workers") for note in cluster.get_status(job_id)["notes"])

    wait_for_worker_state(cluster, "active")
    wait_until(has_requested_two_workers)
    pool.kill()
    wait_until(lambda: not has_requested_two_workers())
    pool = cluster.spawn("pool", *arguments)
    wait_until(has_requested_two_workers)
    (tmp_path / "gate").touch()
    cluster.run("wait", job_id)
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "every Slurm job has ended")
    assert run_slurm_command("squeue", "--noheader", "--states=all", "--format=%i", "--sort=i").split() == list("123")
    pool.send_signal(signal.SIGINT)
    assert pool.wait() == 0


def test_pool_says_why_sbatch_or_the_worker_fails(cluster, run_slurm_command, tmp_path):
    job_id = cluster.submit([{"name": "t", "command": "true"}])
    for arguments, expected_text in [
        (["--", "--partition=missing"], "invalid partition"),
        (["--", "--hold", "--mem=100M"], "is pending with Reason=JobHeldUser"),
        (["--", "-c8", "--mem=100M"], "is pending with Reason=PartitionConfig"),
        (["--worker-option=--bogus", "--", "--mem=100M", f"--chdir={tmp_path}"], "unknown command or argument --bogus"),
    ]:
        pool = cluster.spawn("pool", "pool", "slurm", "--max-workers=50", *arguments)
        wait_until(lambda text=expected_text: text in str(cluster.get_status(job_id)["notes"]), expected_text)
        pool.terminate()
        assert pool.wait() == 0
