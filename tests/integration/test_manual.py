"""Runs the shell examples of the manual."""

import os
import re
import signal
import subprocess

import pytest
from example_runner import copy_example
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, read_tree, reserve_port, run_handoff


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
    assert "2 tasks are kept and 3 remain" in output
    assert re.findall(r"^\d+$", output, re.MULTILINE) == ["3", "4", "5"]
    assert re.search(r"task split/S4 failed: attempt 3 .*chr2\.tsv", output)


@pytest.mark.parametrize(
    ("page", "expected_pattern"),
    [
        ("commands", r"job 1 finished .*: 4/4 tasks"),
        ("debugging", r"(?s)call/0 +failed.*division by 0.*division by 0.*it fails here too"),
        ("resume", r"align/S3: result align/S3/bam is missing"),
        ("workers", r"compute7 +drained"),
    ],
)
def test_opening_example(tmp_path, page, expected_pattern):
    try:
        output = run_script(read_code_blocks(f"docs/{page}.md", "sh")[0], tmp_path)
    finally:
        run_handoff("cluster", "stop", "--directory", tmp_path / "cluster", exit_code=None)
    assert re.search(expected_pattern, output), output


def test_storage_page(tmp_path):
    output = run_script(read_code_blocks("docs/storage.md", "sh")[0], tmp_path)
    assert "2 tasks are kept and 2 remain" in output
    assert re.findall(r"^\d+$", output, re.MULTILINE) == ["100", "300"]


def test_cluster_by_hand(tmp_path):
    with reserve_port() as reservation:
        variables = {"scheduler_host": "127.0.0.1", "port": str(reservation.getsockname()[1])}
        variables |= {"state_directory": "state", "scratch_directory": "scratch"}
        output = run_script("".join(read_code_blocks("docs/deployment.md", "sh")), tmp_path, **variables)
    assert "10/10 tasks" in output


def test_group_by_hand(tmp_path):
    with reserve_port() as first, reserve_port() as second, reserve_port() as third:
        sockets = {"address_a": first, "address_b": second, "address_c": third}
        variables = {name: f"127.0.0.1:{value.getsockname()[1]}" for name, value in sockets.items()}
        script = "".join(read_code_blocks("docs/failover.md", "sh"))
        script += "timeout 60 sh -c 'until handoff schedulers | grep -w leader; do sleep 0.1; done'"
        assert re.search(r"^127\.0\.0\.1:\d+ +leader", run_script(script, tmp_path, **variables), re.MULTILINE)


def test_readme_job_merges_the_reads_of_both_lanes(tmp_path):
    directory = copy_example(REPOSITORY / "examples/somatic_calling", tmp_path / "example")
    (job,) = read_code_blocks("README.md", "toml")
    (directory / "job.toml").write_text(job)
    rows = [f"S1,{lane},data/P1-primary_{lane}_1.fq.gz\n" for lane in ("L001", "L002")]
    (directory / "samples.csv").write_text("sample,lane,fastq\n" + "".join(rows))
    script = f"""
        mkdir bwa_index && bwa index -p bwa_index/ref data/ref.fa
        {read_code_blocks("README.md", "sh")[1]}
        read_count=$(($(zcat data/P1-primary_*_1.fq.gz | wc -l) / 4))
        test "$(samtools view -c -F 0x900 results/merge/S1/sample.bam)" = "$read_count"
    """
    run_script(script, directory)


def test_translated_pipeline_calls_both_samples(tmp_path):
    page = "docs/nextflow-and-snakemake.md"
    directory = copy_example(REPOSITORY / "examples/somatic_calling", tmp_path / "example")
    (directory / "job.toml").write_text(read_code_blocks(page, "toml")[0])
    lanes = [("P1-primary", "L001"), ("P1-primary", "L002"), ("P1-blood", "L001")]
    rows = [f"{sample},{lane},data/{sample}_{lane}_1.fq.gz\n" for sample, lane in lanes]
    (directory / "samples.csv").write_text("sample,lane,fastq\n" + "".join(rows))
    index_command = "mkdir bwa_index && bwa index -p bwa_index/ref data/ref.fa\n"
    run_script(index_command + "".join(read_code_blocks(page, "sh")), directory)
    header, *variants = re.findall(r"^(?!##).+", (directory / "results/call/cohort.vcf").read_text(), re.MULTILINE)
    assert header.split()[9:] == ["P1-blood", "P1-primary"]
    assert variants


def test_translated_checkpoint_and_branch(tmp_path):
    (tmp_path / "samples.csv").write_text("sample\nS1\nS2\n")
    (tmp_path / "reads").mkdir()
    (tmp_path / "reads/S1.txt").write_text("read\n" * 250)
    (tmp_path / "reads/S2.txt").write_text("read\n" * 30)
    for job in read_code_blocks("docs/nextflow-and-snakemake.md", "toml"):
        if "optional_outputs" in job:
            (tmp_path / "job.toml").write_text(job)
            run_handoff("run", tmp_path / "job.toml", "--results", tmp_path / "out", "--local", 1)
    assert read_tree(tmp_path / "out") == {
        "gather/S1/counts": "100\n100\n50\n",
        "gather/S2/counts": "30\n",
        "report/report": "called S1\nimputed S2\n",
    }


def test_optional_outputs_page(tmp_path):
    page = "docs/optional-outputs.md"
    (tmp_path / "job.toml").write_text(*read_code_blocks(page, "toml"))
    (script,) = read_code_blocks(page, "sh")
    assert script.strip().split("Exits with 0: ")[1] in run_script(script, tmp_path)
    line_counts = {path: text.count("\n") for path, text in read_tree(tmp_path / "out").items()}
    assert line_counts == {"merge/20/bam": 20, "merge/30/bam": 30}


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_relative_links_resolve():
    for page in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md"), *REPOSITORY.glob("journal/*.md")]:
        for path, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", page.read_text()):
            target = page.parent / path if path else page
            assert target.exists(), f"{page} links to {path}"
            assert not anchor or anchor in list_anchors(target), f"{page} links to {path}#{anchor}"
