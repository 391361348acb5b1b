"""Runs the examples of docs/job-files.md and docs/sample-sheets.md."""

import re
from pathlib import Path

import pytest
from harness import REPOSITORY, Cluster, read_tree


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


def test_sample_sheet_page(cluster: Cluster, results: Path, tmp_path: Path) -> None:
    text = (REPOSITORY / "docs/sample-sheets.md").read_text()
    for language, name in [("csv", "samples.csv"), ("toml", "job.toml")]:
        (tmp_path / name).write_text("".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)))
    for name in re.findall(r"\w_\d", text):
        (tmp_path / f"{name}.fq").write_text(f"{name} ")
    cluster.run("run", tmp_path / "job.toml", "--results", results)
    assert read_tree(results) == {"compare/B/pair": "B_1 B_2 A_1 A_2 ", "compare/D/pair": "D_1 D_2 A_1 A_2 "}
