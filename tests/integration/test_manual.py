"""Runs the shell examples of the manual."""

import os
import re
import signal
import subprocess

from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, reserve_port, run_handoff


def read_code_blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", (REPOSITORY / page).read_text(), re.DOTALL | re.MULTILINE)


def run_script(script, directory, **variables):
    """Returns the output. Kills the script's background processes at its end."""
    environment = {key: value for key, value in os.environ.items() if key != "HANDOFF_ACCESS"}
    environment |= {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", **variables}
    with (directory / "output").open("w") as output:
        command = ["bash", "-euc", script]
        shell = subprocess.Popen(
            command, cwd=directory, env=environment, stdout=output, stderr=output, start_new_session=True
        )
        try:
            # Without being reaped, the shell keeps its process group's id reserved.
            os.waitid(os.P_PID, shell.pid, os.WEXITED | os.WNOWAIT)
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
    text = (directory / "output").read_text()
    assert shell.wait(TIMEOUT_SECONDS) == 0, text
    return text


def test_quick_start(tmp_path):
    try:
        output = run_script("".join(read_code_blocks("docs/quick-start.md", "sh")), tmp_path)
    finally:
        run_handoff("cluster", "stop", "--directory", tmp_path / "cluster", exit_code=None)
    assert "2 tasks are skipped and 3 remain" in output
    assert "--- end of stderr\nno reads\n" in output


def test_cluster_by_hand(tmp_path):
    with reserve_port() as reservation:
        variables = {"scheduler_host": "127.0.0.1", "port": str(reservation.getsockname()[1])}
        variables |= {"state_directory": "state", "scratch_directory": "scratch"}
        output = run_script("".join(read_code_blocks("docs/deployment.md", "sh")), tmp_path, **variables)
    assert "10/10 tasks" in output


def test_readme_job_is_valid(tmp_path):
    (job,) = read_code_blocks("README.md", "toml")
    (tmp_path / "job.toml").write_text(job)
    (tmp_path / "samples.csv").write_text("sample,lane\nS1,L001\nS1,L002\n")
    assert "in/align/L002/chr20.bam" in run_handoff("validate", tmp_path / "job.toml").stdout


def test_relative_links_resolve():
    for page in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")]:
        for target in re.findall(r"\]\(([^):#]+)(?:#[^)]*)?\)", page.read_text()):
            assert (page.parent / target).exists(), f"{page} links to {target}"
