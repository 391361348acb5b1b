"""A resume whose [files] upload fails deletes every held output, including those of rerun="never" tasks.

The takeover ends the held job before the upload. The corrected script is saved once more before it is uploaded, so the
client cancels the new job, although it has hold_on_failure. A short pause of the worker stands for a slow upload.
With --control, the script is not saved again.
"""

import signal

from local_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("a")
        cluster.write_file("report.sh", "exit 1\n")
        job_file = cluster.write_job(
            "job",
            {"hold_on_failure": "24h", "files": {"report.sh": "report.sh"}},
            {
                "name": "acquire",
                "rerun": "never",
                "outputs": ["o"],
                "command": 'echo run >> "$SHARED/runs"; head -c 500000 /dev/urandom > out/o',
            },
            {
                "name": "report",
                "inputs": ["acquire/o", "files/report.sh"],
                "outputs": ["o"],
                "results": ["o"],
                "retries": 0,
                "command": "bash in/files/report.sh",
            },
        )
        command = ["run", job_file, "--results", "out", "--resume"]
        print("run 1:", cluster.call(*command)["state"])
        cluster.write_file("report.sh", "wc -c < in/acquire/o > out/o\n")
        cluster.nodes["a"].send_signal(signal.SIGSTOP)
        resume = cluster.spawn("resume", *command)
        wait_until(lambda: len(cluster.call("jobs")) == 2, "the resume submits its job")
        if not IS_CONTROL:
            cluster.write_file("report.sh", "wc -l < in/acquire/o > out/o\n")
        cluster.nodes["a"].send_signal(signal.SIGCONT)
        print(f"run 2: exit_code={resume.wait(60)}", cluster.read_file("resume.log").splitlines()[-2:])
        print("jobs:", [job["state"] for job in cluster.call("jobs")])
        print("run 3:", cluster.call(*command)["state"])
        if (run_count := len(cluster.read_file("runs").split())) > 1:
            return f"the held output was deleted without a cancel or a deadline, and acquire ran {run_count} times"


run_scenario(run_test)
