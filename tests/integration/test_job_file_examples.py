"""Runs the examples of docs/job-files.md and docs/sample-sheets.md."""

import re
from pathlib import Path

import pytest
from harness import REPOSITORY, Cluster, read_tree, run_handoff


@pytest.mark.parametrize(
    ("extension", "expected_results"),
    [
        (
            "toml",
            {
                "report/F1/report.txt": "S1 L001 chr2\nS1 L002 chr2\nS1 L001 chr10\nS1 L002 chr10\n",
                "report/F2/report.txt": "007 L001 chr2\n007 L001 chr10\n",
            },
        ),
        ("jsonl", {"copy/n": "4\n"}),
    ],
)
def test_documented_job(
    cluster: Cluster, results: Path, tmp_path: Path, extension: str, expected_results: dict[str, str]
) -> None:
    text = (REPOSITORY / "docs/job-files.md").read_text()
    blocks = dict(reversed(re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL)))  # The first of each language.
    (tmp_path / "samples.csv").write_text(blocks["csv"])
    (tmp_path / f"job.{extension}").write_text(blocks[extension])
    cluster.run("run", tmp_path / f"job.{extension}", "--results", results)
    assert read_tree(results) == expected_results


def write_sample_sheet_example(directory: Path) -> str:
    """Returns the text of the page."""
    text = (REPOSITORY / "docs/sample-sheets.md").read_text()
    for language, name in [("csv", "samples.csv"), ("toml", "job.toml")]:
        (directory / name).write_text("".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)))
    for name in re.findall(r"\w_\d", text):
        (directory / f"{name}.fq").write_text(f"{name} ")
    return text


def test_sample_sheet_page(cluster: Cluster, results: Path, tmp_path: Path) -> None:
    write_sample_sheet_example(tmp_path)
    cluster.run("run", tmp_path / "job.toml", "--results", results)
    assert read_tree(results) == {"compare/B/pair": "B_1 B_2 A_1 A_2 ", "compare/D/pair": "D_1 D_2 A_1 A_2 "}


def test_bindings_of_sample_sheet_page(cluster: Cluster, results: Path, tmp_path: Path) -> None:
    text = write_sample_sheet_example(tmp_path)
    rows = re.findall(r"^\|.*\| (Sample D|Family F2|No `for`) \| `(.*)` \| (.*) \|$", text, re.MULTILINE)
    assert len(rows) == 6
    axes = {"Sample D": "for = 'sample'\nwhere = 'sample=D'", "Family F2": "for = 'family'", "No `for`": ""}
    with (tmp_path / "job.toml").open("a") as job:
        for index, (task, input_text, _) in enumerate(rows):
            job.write(f"[tasks.t{index}]\n{axes[task]}\ninputs = '{input_text}'\noutputs = 'o'\nresults = 'o'\n")
            job.write("command = 'cut -f 1 $HANDOFF_INPUTS > out/o'\n")
    cluster.run("run", tmp_path / "job.toml", "--results", results)
    for index, (task, _, paths) in enumerate(rows):
        directory = results / f"t{index}" / ("" if task == "No `for`" else task.split()[1])
        assert (directory / "o").read_text().split() == re.findall(r"`(.*?)`", paths)


def test_set_needs_job_file() -> None:
    process = run_handoff("validate", "--set", "env.A=1", "--array", "1-2", "--", "true", exit_code=2)
    assert "--array excludes --set" in process.stderr


def test_run_names_keys_that_partial_table_lacks(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "samples.csv").write_text("sample\nS-1\nS2\n")
    (tmp_path / "groups.csv").write_text("sample,group\nS2,x\n")
    job = tmp_path / "job.toml"
    for is_partial, exit_code in [("false", 2), ("true", 0)]:
        job.write_text(
            f"tables = ['samples.csv', {{path = 'groups.csv', partial = {is_partial}}}]\n"
            "tasks.t = {for = 'group', command = 'true'}"
        )
        assert 'groups.csv has no row for sample="S-1"' in cluster.run("run", job, exit_code=exit_code).stderr
