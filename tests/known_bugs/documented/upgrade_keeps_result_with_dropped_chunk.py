"""A result for which release 0.3.0 dropped an undeclared chunk stays current after the upgrade.

A fresh run of this release fails for that chunk. With --control, this release runs the first job too.
"""

from scenario import IS_CONTROL, read_tree, run_scenario
from stored_results import install_results

JOB = """
    axes.chunk = ["1", "2"]
    [tasks.split]
    outputs = ["{chunk}.fq"]
    command = "for chunk in 1 2 3; do echo $chunk > out/$chunk.fq; done"
    [tasks.merge]
    inputs = ["split/*"]
    outputs = ["x"]
    results = ["x"]
    command = "cat in/split/* > out/x"
"""


def write_results(cluster, results):
    cluster.run("run", cluster.write_job(JOB), "--results", results, "--local", 1, exit_code=int(IS_CONTROL))


def show_bug(cluster):
    results = install_results(cluster, write_results)
    arguments = ["--results", results, "--local", 1, "--resume", "--ignore-env", "*"]
    resume = cluster.run("run", cluster.write_job(JOB), *arguments, exit_code=None)
    print(resume.stderr)
    if resume.returncode == 0 and (tree := read_tree(results)) != {"merge/x": "1\n2\n3\n"}:
        return f"the resume exited with 0 and kept {tree}"


run_scenario(show_bug)
