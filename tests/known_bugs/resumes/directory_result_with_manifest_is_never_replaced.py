"""A directory result that itself contains `.handoff/manifest` cannot be replaced, and the job stays in `collecting`.

The task copies an earlier results directory, which is a [files] input, into its output. After a change of the command,
--resume runs the task, and then takes its own earlier result for the results directory of another job. Release 0.4.0
replaces it. With --control, the task leaves `.handoff` out of the copy.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

FIRST_JOB = """
[tasks.call]
outputs = ["vcf"]
results = ["vcf"]
command = 'echo variants > out/vcf'
"""
BUNDLE_JOB = f"""
files.calls = "calls"

[tasks.bundle]
inputs = ["files/calls"]
outputs = ["release"]
results = ["release"]
command = '''
cp -r in/files/calls out/release
chmod -R u+w out/release
{"rm -r out/release/.handoff" if IS_CONTROL else ""}
echo VERSION > out/release/version
'''
"""


def check_resume():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("first.toml", FIRST_JOB)
        require_exit_code(cluster.run_command("run", "first.toml", "--results", "calls"), 0)
        cluster.write_file("bundle.toml", BUNDLE_JOB.replace("VERSION", "1"))
        require_exit_code(cluster.run_command("run", "bundle.toml", "--results", "out"), 0)
        cluster.write_file("bundle.toml", BUNDLE_JOB.replace("VERSION", "2"))
        result = cluster.run_command("run", "bundle.toml", "--results", "out", "--resume")
        if "results directory of another job" in result.stderr:
            return f"--resume exited with {result.returncode}, and job 3 is {cluster.get_job_state(3)}"
        require_exit_code(result, 0)


run_scenario(check_resume)
