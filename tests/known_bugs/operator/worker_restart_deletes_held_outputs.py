"""A graceful restart of all workers deletes the outputs of a held job, which a crash would have kept.

docs/deployment.md: if "no other worker can take its files", a stopped worker waits for --drain-timeout, and "the files
stay for the next start". With a held job, SIGTERM instead completes the drain at once and deletes the only copies,
including those of `rerun = "never"`. The job is still listed as held, and --resume runs the finished task again.

--control: the workers get SIGKILL instead of SIGTERM.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, wait_until

JOB = """
hold_on_failure = "24h"

[tasks.basecall]
outputs = ["reads"]
rerun = "never"
command = "echo >> ROOT/runs; echo reads > out/reads"

[tasks.align]
inputs = ["basecall/reads"]
outputs = ["aligned"]
results = ["aligned"]
retries = 0
command = "COMMAND"
"""
NAMES = ["w0", "w1"]


def main():
    with Cluster() as cluster:
        job = JOB.replace("ROOT", str(cluster.root))
        cluster.start_scheduler()
        workers = [cluster.start_worker(name, "--drain-timeout", "5s") for name in NAMES]
        cluster.write_file("job.toml", job.replace("COMMAND", "false"))
        cluster.run_command("run", "job.toml", "--results", "results")
        status = cluster.get_status(1)
        print(f"before: state={status['state']} bytes_stored={status['bytes_stored']}")
        if status["state"] != "held":
            raise RuntimeError(f"expected state=held, got {status['state']}")

        for worker in workers:
            worker.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        print("exit codes of the workers:", [worker.wait(30) for worker in workers])
        print("their files:", [list_files(cluster.root / name / "jobs") for name in NAMES])
        wait_until(lambda: all(cluster.get_worker_states(name) != ["active"] for name in NAMES), 10)
        for name in NAMES:
            cluster.start_worker(name)
        time.sleep(1)
        status = cluster.get_status(1)
        print(f"after: state={status['state']} bytes_stored={status['bytes_stored']}")

        cluster.write_file("job.toml", job.replace("COMMAND", "cp in/basecall/reads out/aligned"))
        print(cluster.run_command("run", "job.toml", "--results", "results", "--resume").stderr, end="")
        run_count = (cluster.root / "runs").read_text().count("\n")
    return report_verdict(run_count != 1, f"the finished task with rerun=never has run {run_count} times")


run_script(main)
