"""After a takeover, finished tasks rerun for a result that is current in the results directory.

`align` has the delivered result `bam` and the held output `stats`. The held output of `call` is lost, so `call` reruns
and reads `bam`. The job has adopted `align` instead of uploading `bam`, so `align` and `download` rerun too.
With --control, no task reads `stats`, and the same loss reruns only `call`.
"""

import os

from local_cluster import IS_CONTROL, Cluster, run_scenario

LOG_COMMAND = 'echo $HANDOFF_TASK_NAME >> "$SHARED/runs"; '


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("a")
        job_file = cluster.write_job(
            "job",
            {"hold_on_failure": "1h"},
            {"name": "download", "outputs": ["o"], "command": LOG_COMMAND + "echo reads > out/o"},
            {
                "name": "align",
                "inputs": ["download/o"],
                "outputs": ["bam", "stats"],
                "results": ["bam"],
                "command": LOG_COMMAND + "cp in/download/o out/bam; echo 1 > out/stats",
            },
            {
                "name": "call",
                "inputs": ["align/bam"],
                "outputs": ["vcf"],
                "command": LOG_COMMAND + "head -c 500000 <(yes) > out/vcf",
            },
            {
                "name": "report",
                "inputs": ["call/vcf"] + ([] if IS_CONTROL else ["align/stats"]),
                "outputs": ["o"],
                "results": ["o"],
                "retries": 0,
                "command": 'test -e "$SHARED/fixed"; wc -c < in/call/vcf > out/o',
            },
        )
        print("run 1:", cluster.call("run", job_file, "--results", "out")["state"], cluster.read_file("runs").split())
        cluster.kill_node("a")
        os.remove(cluster.list_replica_paths("a", 500000)[0])
        cluster.start_worker("a")
        cluster.write_file("fixed")
        cluster.write_file("runs")
        status = cluster.call("run", job_file, "--results", "out", "--resume", "--ignore-env", "SHARED")
        cluster.print_events(status["id"])
        task_names = cluster.read_file("runs").split()
        print("run 2:", status["state"], task_names)
        if "align" in task_names:
            return f"the resume ran {task_names}, although only the output of call was lost and align/bam is current"


run_scenario(run_test)
