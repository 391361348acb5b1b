"""A scheduler restart ends a failing job without the receipt of a finished `never` task, so the resume repeats it.

A rollback has failed in another part of the job. `publish` has no results, and its receipt waits for a results URL that
refuses writes for a few seconds. With --control, the scheduler is not restarted during that wait.

Duration: 10 s
"""

import subprocess
import time

from scenario import (
    IS_CONTROL,
    count_lines,
    destroy_worker,
    make_task,
    make_wait_command,
    mount_privately,
    run_scenario,
    wait_until,
)


def show_bug(cluster):
    counter, gate, broken, storage = (cluster.directory / name for name in ("counter", "gate", "broken", "storage"))
    storage.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", storage)
    results_url = f"file://{storage}/results"
    cluster.start_scheduler("--lease=2s")
    cluster.start_worker("--resource=main=1", name="main")
    cluster.start_worker("--resource=publisher=1", "--disk-limit=10M", name="publisher")
    job_file = cluster.write_job(
        [
            {"name": "campaign"},
            make_task("split", "head -c 12000000 /dev/urandom > out/x", resources={"main": 1}, results=[]),
            make_task("call", f"test ! -e {broken}; md5sum in/split/x > out/x", "split/x", resources={"main": 1}),
            make_task("report", "wc -c < in/split/x > out/x", "split/x", resources={"reader": 1}),
            make_task(
                "publish",
                f"{make_wait_command(gate)}; echo run >> {counter}",
                outputs=[],
                disk="1K",
                rerun="never",
                resources={"publisher": 1},
                results=[],
            ),
        ]
    )
    cluster.run("submit", job_file, "--results", results_url)
    wait_until(lambda: cluster.get_status(1)["delivered_result_count"] == 1)
    broken.touch()
    destroy_worker(cluster, "main")
    cluster.start_worker("--resource=main=1", "--resource=reader=1", name="replacement")
    cluster.wait_for_task(1, "call", "failed")
    wait_until((storage / "results/report/x").exists)
    time.sleep(1)

    wait_until(lambda: subprocess.run(["mount", "--options", "remount,ro", storage]).returncode == 0)
    gate.touch()
    cluster.wait_for_task(1, "publish", "finished")
    wait_until(lambda: any("unable to export" in note for note in cluster.get_status(1)["notes"]))
    if not IS_CONTROL:
        cluster.kill_scheduler()
    subprocess.run(["mount", "--options", "remount,rw", storage], check=True)
    if not IS_CONTROL:
        cluster.start_scheduler()
    cluster.run("wait", 1, exit_code=1)
    broken.unlink()
    cluster.run("run", job_file, "--results", results_url, "--resume")
    subprocess.run(["umount", "--lazy", storage], check=True)
    if count_lines(counter) != 1:
        return f"publish had finished, and after the resume it has run {count_lines(counter)} times"


run_scenario(show_bug)
