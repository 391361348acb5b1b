"""Jobs within the documented limits are accepted, but their commands cannot be executed (E2BIG).

With --control, every size is smaller.
"""

import json

from harness import IS_CONTROL, Cluster, run_scenario

DIVISOR = 20 if IS_CONTROL else 1
JOBS = {
    "cell": 'tables = ["samples.csv"]\n[tasks.step]\nfor = ["sample"]\ncommand = "true"\n',
    "env": '[tasks.step]\ncommand = "true"\nenv.REGIONS = "%s"\n' % ("x" * (131_071 // DIVISOR)),
    "arguments": "[tasks.step]\ncommand = {}\n".format(json.dumps(["true"] + ["x" * 1000] * (10_000 // DIVISOR))),
}


def check_limits():
    problems = []
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("samples.csv", "sample,notes\nS1,%s\n" % ("x" * (200_000 // DIVISOR)))
        for name, job_text in JOBS.items():
            cluster.write_file("job.toml", job_text)
            result = cluster.run_command("run", "job.toml", "--results", name)
            if result.returncode == 1 and "Argument list too long" in result.stderr:
                problems.append(name)
    if problems:
        return f'the jobs {problems} were submitted, and failed with "Argument list too long"'


run_scenario(check_limits)
