"""Prepares the pipelines of examples/, and runs their commands without handoff."""

import os
import shutil
import subprocess
import sys
from pathlib import Path


def generate_data(example: Path) -> None:
    subprocess.run([sys.executable, example / "generate_data.py", example], check=True)


def copy_example(source: Path, destination: Path) -> Path:
    """Returns `destination`, which has a copy of the example and its data."""
    shutil.copytree(source, destination)
    generate_data(destination)
    return destination


def run_task_command(
    command: str, sandbox: Path, inputs: dict[str, Path], variables: dict[str, str], outputs_table: str = ""
) -> Path:
    """Returns the output directory. The keys of `inputs` are PRODUCER/[GATHERED_VALUE/...]OUTPUT."""
    (sandbox / "out").mkdir(parents=True)
    for path, source in inputs.items():
        (sandbox / "in" / path).parent.mkdir(parents=True, exist_ok=True)
        (sandbox / "in" / path).symlink_to(source)
    rows = ([f"in/{path}", *path.split("/")[1:-1]] for path in inputs)
    (sandbox / "inputs.tsv").write_text("".join("\t".join(row) + "\n" for row in rows))
    (sandbox / "outputs.tsv").write_text(outputs_table)
    environment = {"HANDOFF_CPUS": "1", "HANDOFF_MEMORY": str(256 << 20)}
    environment |= {"HANDOFF_INPUTS": "inputs.tsv", "HANDOFF_OUTPUTS": "outputs.tsv"}
    subprocess.run(
        ["bash", "-euo", "pipefail", "-c", command], cwd=sandbox, env=os.environ | environment | variables, check=True
    )
    return sandbox / "out"
