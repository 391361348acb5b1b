"""Two workers without the mount of a `file://` results URL make a resume declare intact kept results missing.

Two of four workers lack the mount, which the first run tolerates. With --control, all four have it.

Duration: 10 s
"""

import subprocess

from scenario import IS_CONTROL, make_task, read_tree, run_scenario
from storage_support import PRIVATE_MOUNTS

SAMPLE_COUNT = 24


def show_bug(cluster):
    cluster.start_scheduler("--lease=2s", "--missing-input-timeout=4s")
    shared = cluster.directory / "shared"
    shared.mkdir()
    for name in ("unmounted-1", "unmounted-2"):
        cluster.launchers[name] = PRIVATE_MOUNTS
        worker = cluster.start_worker(name=name)
        if not IS_CONTROL:
            # The worker sees an empty mount point.
            mount = ["mount", "--types", "tmpfs", "--options", "ro,size=1m", "empty", shared]
            subprocess.run(["nsenter", f"--target={worker.process.pid}", "--mount", *mount], check=True)
    cluster.start_worker(name="mounted-1")
    cluster.start_worker(name="mounted-2")

    samples = range(SAMPLE_COUNT)
    job = [make_task(f"align/{sample}", f"echo {sample} > out/x") for sample in samples]
    results_url = f"file://{shared}/results"
    cluster.run("run", cluster.write_job(job), "--results", results_url)
    job += [make_task(f"call/{sample}", f"cp in/align/{sample}/x out/x", f"align/{sample}/x") for sample in samples]
    resume = cluster.run("run", cluster.write_job(job), "--results", results_url, "--resume", exit_code=None)

    tree = read_tree(shared / "results")
    assert all(tree[f"align/{sample}/x"] == f"{sample}\n" for sample in samples), "the kept results are intact"
    missing_count = sum(tree.get(f"call/{sample}/x") != f"{sample}\n" for sample in samples)
    errors = [error.replace(str(cluster.directory), "") for error in cluster.get_status(2)["errors"][:1]]
    if resume.returncode != 0 or missing_count > 0:
        return (
            f"exit_code={resume.returncode}, {missing_count} of {SAMPLE_COUNT} new results are missing, errors={errors}"
        )


run_scenario(show_bug)
