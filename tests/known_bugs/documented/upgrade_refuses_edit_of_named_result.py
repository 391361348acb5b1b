"""After an upgrade from 0.4.0, the edit of a task whose cell names its own result is refused until that is deleted.

With --control, this release runs the first job too.
"""

from scenario import run_scenario
from stored_results import install_results


def run_version(cluster, results, version, exit_code):
    (cluster.directory / "samples.csv").write_text(f"sample,bam\nS1,{results}/align/S1/x\n")
    job = cluster.write_job(f"""tables = ["samples.csv"]
        [tasks.align]
        for = ["sample"]
        outputs = ["x"]
        results = ["x"]
        command = "echo {version} > out/x" """)
    arguments = ["--results", results, "--local", 1, "--resume", "--ignore-env", "*"]
    return cluster.run("run", job, *arguments, exit_code=exit_code)


def write_results(cluster, results):
    run_version(cluster, results, 1, exit_code=0)


def show_bug(cluster):
    resume = run_version(cluster, install_results(cluster, write_results), 2, exit_code=None)
    if resume.returncode != 0:
        return f"the resume exited with {resume.returncode}: {resume.stderr.strip()}"


run_scenario(show_bug)
