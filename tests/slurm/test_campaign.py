"""A campaign that outlasts five allocations. Slurm's shortest time limit is a minute, so it takes over five."""

from harness import read_tree, wait_until

ALLOCATION_SECONDS = 60
CHAIN_COUNT = 2
STEP_SECONDS = 3
STEP_COUNT = 5 * ALLOCATION_SECONDS // STEP_SECONDS


def test_one_pool_and_one_submit_finish_a_campaign(cluster, run_slurm_command, tmp_path):
    """The job has no store, so each chain restarts from its first step unless a successor gets its last output."""
    options = ["--cpus-per-task=1", "--mem=200M", "--time=1", f"--chdir={tmp_path}"]
    cluster.spawn("pool", "pool", "slurm", "--max-workers=2", "--worker-option=--listen=127.0.0.1:0", "--", *options)
    tasks = [
        {
            "name": f"step/{chain}/{step}",
            "command": f"echo $SLURM_JOB_ID >> {tmp_path}/starts; sleep {STEP_SECONDS}; "
            f"{{ {f'cat in/step/{chain}/{step - 1}/x;' if step else ''} echo {step}; }} > out/x",
            "inputs": [f"step/{chain}/{step - 1}/x"] if step else [],
            "outputs": ["x"],
            "results": ["x"] if step == STEP_COUNT - 1 else [],
        }
        for chain in range(CHAIN_COUNT)
        for step in range(STEP_COUNT)
    ]
    job_id = cluster.submit([{"store": False}, *tasks], "--results", f"file://{tmp_path}/results")
    result_paths = [tmp_path / f"results/step/{chain}/{STEP_COUNT - 1}/x" for chain in range(CHAIN_COUNT)]
    wait_until(lambda: all(path.exists() for path in result_paths), "the results exist", 8 * ALLOCATION_SECONDS)
    cluster.run("wait", job_id)

    expected_text = "".join(f"{step}\n" for step in range(STEP_COUNT))
    assert read_tree(tmp_path / "results") == {
        f"step/{chain}/{STEP_COUNT - 1}/x": expected_text for chain in range(CHAIN_COUNT)
    }
    slurm_job_ids = (tmp_path / "starts").read_text().split()
    print(f"attempt_count={len(slurm_job_ids)} allocation_count={len(set(slurm_job_ids))}")
    assert len(slurm_job_ids) < 1.05 * len(tasks)
    assert len(set(slurm_job_ids)) >= 5 * CHAIN_COUNT
    # The script's idle timeout is ten minutes, and the time limit would end a job in the state TIMEOUT.
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "every Slurm job has ended", timeout=30)
    assert "TIMEOUT" not in run_slurm_command("squeue", "--states=all", "--format=%T")
    assert list((tmp_path / "scratch").iterdir()) == []
