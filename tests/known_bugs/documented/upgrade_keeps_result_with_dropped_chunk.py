"""A result for which release 0.3.0 dropped an undeclared chunk stays current after the upgrade.

A fresh run of this release fails for that chunk. With --control, the task writes only the declared chunks.

Requires: $HANDOFF_0_3_0_BINARY
"""

import os
import subprocess

from scenario import IS_CONTROL, read_tree, run_scenario


def show_bug(cluster):
    job = f"""
        axes.chunk = ["1", "2"]
        [tasks.split]
        outputs = ["{{chunk}}.fq"]
        command = "for chunk in 1 2 {"" if IS_CONTROL else 3}; do echo $chunk > out/$chunk.fq; done"
        [tasks.merge]
        inputs = ["split/*"]
        outputs = ["x"]
        results = ["x"]
        command = "cat in/split/* > out/x"
    """
    command = [os.environ["HANDOFF_0_3_0_BINARY"], "run", cluster.write_job(job), "--local", "1"]
    subprocess.run([*command, "--results", cluster.directory / "results"], env=cluster.environment, check=True)
    arguments = ["--results", cluster.directory / "results", "--local", 1, "--resume"]
    resume = cluster.run("run", cluster.write_job(job), *arguments, exit_code=None)
    print(resume.stderr)
    results = read_tree(cluster.directory / "results")
    if resume.returncode == 0 and results != {"merge/x": "1\n2\n" if IS_CONTROL else "1\n2\n3\n"}:
        return f"the resume exited with 0 and kept {results}"


run_scenario(show_bug)
