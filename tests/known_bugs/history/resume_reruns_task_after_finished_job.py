"""After a job has finished with exit code 0, an unchanged --resume runs a task again.

`align` has keep_logs and prints the time. A lost worker makes it rerun, which changes only stderr.log. The manifest
then has `bam` under attempt 1 and the log under attempt 2, so the resume takes them for a mixture of two attempts.
With --control, no worker is lost.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("a")
        job_file = cluster.write_job(
            "job",
            {},
            {"name": "download", "outputs": ["o"], "command": "echo reads > out/o"},
            {
                "name": "align",
                "inputs": ["download/o"],
                "outputs": ["bam"],
                "results": ["bam"],
                "keep_logs": True,
                "command": "date +%N >&2; cp in/download/o out/bam",
            },
            {
                "name": "call",
                "inputs": ["align/bam"],
                "outputs": ["vcf"],
                "results": ["vcf"],
                "command": wait_for_file_command("go") + "; cp in/align/bam out/vcf",
            },
        )
        job_id = cluster.call("submit", job_file, "--results", "out")["id"]
        wait_until(lambda: cluster.call("status", job_id)["delivered_result_count"] == 3, "the results of align arrive")
        if not IS_CONTROL:
            cluster.kill_node("a", with_descendants=False)
            cluster.wait_for_worker("a", "lost")
            cluster.start_worker("b")
        cluster.write_file("go")
        print("collect: exit_code =", cluster.run("collect", job_id, "--results", "out").returncode)
        reasons = cluster.run("run", job_file, "--results", "out", "--resume", "--dry-run").stdout.splitlines()
        status = cluster.call("run", job_file, "--results", "out", "--resume")
        print(f"resume: state={status['state']} attempt_count={status['attempt_count']}")
        if status["attempt_count"]:
            return f"the resume of a finished, unchanged job ran tasks: {reasons}"


run_scenario(run_test)
