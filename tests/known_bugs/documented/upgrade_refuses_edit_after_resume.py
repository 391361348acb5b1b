"""A step names its own result of 0.4.0. Its edit is refused although an unchanged resume has recorded that path.

With --control, this release runs the first job too.
"""

from scenario import make_task, run_scenario
from stored_results import install_results

# The value is part of the fingerprint, so it must not depend on the cluster's directory.
RESULT_PATH = "/proc/self/cwd/align/x"


def run_version(cluster, results, version, exit_code=0):
    results.mkdir(exist_ok=True)
    job = cluster.write_job([make_task("align", f"echo {version} > out/x", env={"BAM": RESULT_PATH})])
    arguments = ["--results", results, "--local", 1, "--resume", "--ignore-env", "*"]
    return cluster.run("run", job, *arguments, exit_code=exit_code, cwd=results)


def write_results(cluster, results):
    run_version(cluster, results, 1)


def show_bug(cluster):
    results = install_results(cluster, write_results)
    inode = (results / "align/x").stat().st_ino
    run_version(cluster, results, 1)
    assert (results / "align/x").stat().st_ino == inode, "the unchanged resume has replaced the result"
    resume = run_version(cluster, results, 2, exit_code=None)
    return resume.returncode != 0 and resume.stderr


run_scenario(show_bug)
