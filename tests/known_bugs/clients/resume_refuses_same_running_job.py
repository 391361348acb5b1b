"""--resume refuses to attach to the same running job, and says that it "differs from this job".

Case 1: a [files] input was touched, with the same content. Case 2: the job was submitted without --results, and its
`collect` was killed. With --control, nothing is touched and the job is submitted with --results.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
files.script = "script.sh"

[tasks.align]
inputs = ["files/script"]
outputs = ["bam"]
results = ["bam"]
command = 'bash in/files/script > out/bam'
"""


def check_attach(case):
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB)
        script_path = cluster.write_file("script.sh", "sleep 8; echo reads\n")
        if IS_CONTROL or case == "touched file":
            require_exit_code(cluster.run_command("submit", "job.toml", "--results", "out"), 0)
            if not IS_CONTROL:
                script_path.touch()
        else:
            require_exit_code(cluster.run_command("submit", "job.toml"), 0)
            collector = cluster.start_process("collect", "collect", 1, "--results", "out")
            wait_until(lambda: list(cluster.directory.glob("out/.handoff/partial-*")), "the collector is attached")
            collector.kill()
            collector.wait()
        result = cluster.run_command("run", "job.toml", "--results", "out", "--resume")
        if result.returncode != 0:
            return f"{case}: --resume exited with {result.returncode}"


run_scenario(lambda: "; ".join(filter(None, map(check_attach, ["touched file", "killed collect"]))))
