"""Runs the examples of docs/job-files.md."""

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
