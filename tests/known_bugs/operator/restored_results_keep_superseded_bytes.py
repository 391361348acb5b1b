"""`collect` exits with 0 on a restored results directory that has a result of a superseded attempt.

A backup of the results directory is taken while the job runs. A worker is lost, a step with random output reruns, and
the rollback replaces the delivered result. The directory is then restored from the backup, and `collect` continues.
The final check compares the files only with the restored manifest, so the two versions meet and the exit code is 0.
A restored directory that merely lacks a result is reported with exit code 1.

--control: the directory is not restored.
"""

import shutil
import signal

from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until

JOB = """
[tasks.sample]
outputs = ["value"]
command = "echo $RANDOM$RANDOM$RANDOM > out/value"

[tasks.early]
inputs = ["sample/value"]
outputs = ["copy"]
results = ["copy"]
command = "cp in/sample/value out/copy"

[tasks.late]
inputs = ["sample/value"]
outputs = ["copy"]
results = ["copy"]
command = "until [ -e ROOT/release ]; do sleep 0.1; done; cp in/sample/value out/copy"
"""


def main():
    with Cluster() as cluster:
        results = cluster.root / "results"

        def collect_until(condition):
            collector = cluster.start_process("collect", "collect", job_id, "--results", results)
            wait_until(
                lambda: condition() and cluster.get_status(job_id)["delivered_result_count"] == 1, 30, "a delivery"
            )
            stop_process(collector)

        cluster.start_scheduler()
        worker = cluster.start_worker("w0", cpus=2)
        job_id = cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
        collect_until((results / "early/copy").exists)
        first_value = (results / "early/copy").read_text()
        shutil.copytree(results, cluster.root / "backup")

        stop_process(worker, signal.SIGKILL)
        cluster.start_worker("w1", cpus=2)
        collect_until(lambda: (results / "early/copy").read_text() != first_value)

        if not IS_CONTROL:
            shutil.rmtree(results)
            shutil.copytree(cluster.root / "backup", results)
        cluster.write_file("release", "")
        result = cluster.run_command("collect", job_id, "--results", results)
        early, late = [(results / name / "copy").read_text().strip() for name in ("early", "late")]
        print(result.stderr, end="")
    return report_verdict(
        result.returncode == 0 and early != late,
        f"collect exited with {result.returncode}; early/copy={early} late/copy={late}",
    )


run_script(main)
