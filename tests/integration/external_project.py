"""A pipeline that reads one file per sample and a reference in place, for the tests of `[external]`."""

import os
import subprocess
from pathlib import Path
from typing import Any

from harness import Argument, read_tree, run_handoff

JOB = """
tables = ["samples.csv"]
env.REF = "{directory}/ref"
{table}

[tasks.align]
for = "sample"
inputs = [{inputs}]
outputs = "o"
retries = 0
command = 'cat "$fastq" "$REF" > out/o'

[tasks.sort]
for = "sample"
inputs = "align/o"
outputs = "o"
results = "o"
command = "cp in/align/o out"

[tasks.call]
inputs = "sort/o"
outputs = "o"
results = "o"
command = "cat in/sort/*/o > out/o"
"""
ENTRIES = {"reads": "{fastq}", "ref": "ref", "program": "program"}
TASKS_OF_A = ["align/A", "sort/A", "call"]
ALL_TASKS = ["align/A", "align/B", "sort/A", "sort/B", "call"]


class Project:
    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory = directory
        self.results = directory / "out"
        self.job_file = directory / "job.toml"
        self.arguments: list[Argument] = ["run", self.job_file, "--results", self.results, "--resume"]
        for name in ("A", "B", "C", "ref", "program"):
            (directory / name).write_text("." if name == "ref" else name)
        self.write_sheet("AB")
        self.write_job("reads", "ref")

    def write_sheet(self, samples: str) -> None:
        rows = "".join(f"{sample},{self.directory / sample}\n" for sample in samples)
        (self.directory / "samples.csv").write_text("sample,fastq\n" + rows)

    def write_job(self, *entry_names: str, has_table: bool = True) -> None:
        entries = ", ".join(f'{name} = "{ENTRIES[name]}"' for name in entry_names)
        inputs = ", ".join(f'"external/{name}"' for name in entry_names)
        table = f"external = {{{entries}}}" if has_table else ""
        self.job_file.write_text(JOB.format(directory=self.directory, table=table, inputs=inputs))

    def resume(self, *options: Argument, **keys: Any) -> subprocess.CompletedProcess[str]:
        return run_handoff(*self.arguments, "--local", 1, *options, **keys)

    def list_remaining_tasks(self, *options: Argument) -> list[str]:
        return [line.partition(":")[0] for line in self.resume("--dry-run", *options).stdout.splitlines()]

    def read_call(self) -> str:
        return read_tree(self.results)["call/o"]

    def replace_file(self, name: str, text: str) -> None:
        """The new file has an old modification time, as after `rsync -a`."""
        (self.directory / name).write_text(text)
        os.utime(self.directory / name, (1, 1))
