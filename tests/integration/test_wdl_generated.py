"""Compares generated WDL workflows with their reference evaluation. HANDOFF_TEST_WDL_SEEDS sets their number."""

import os
from pathlib import Path

import pytest
from test_wdl import run_workflow
from wdl_generator import SOURCE_NUMBERS, EvaluationError, WorkflowGenerator


def read_numbers(value, type_name):
    """Replaces each File of `value` with its number, and each list of paths with their sum."""
    if isinstance(value, list):
        return [read_numbers(item, type_name) for item in value]
    if not isinstance(value, str):
        return value
    text = Path(value).read_text()
    return sum(read_numbers(text.split(), "File")) if "List" in type_name else int(text)


@pytest.mark.parametrize("seed", range(int(os.environ.get("HANDOFF_TEST_WDL_SEEDS", "24"))))
def test_generated_workflow_matches_its_reference(tmp_path, seed):
    (tmp_path / "data").mkdir()
    for index, number in enumerate(SOURCE_NUMBERS):
        (tmp_path / f"data/{index}.txt").write_text(f"{number}\n")
    (log_path := tmp_path / "log").touch()
    workflow = WorkflowGenerator(seed, log_path)
    try:
        expected_outputs = workflow.compute_outputs()
    except EvaluationError:
        error = run_workflow(tmp_path, workflow.text, None, "--max-scatter", "6", exit_code=(1, 2))
        assert "out of bounds" in error or "Empty array" in error
        return
    options = ["--max-scatter", str(workflow.max_width), *["--constant-directory"] * (seed % 2)]
    outputs = run_workflow(tmp_path, workflow.text, None, *options)
    types = {f"main.{output}": type_name for output, (_, type_name) in workflow.output_types.items()}
    assert {name: read_numbers(value, types[name]) for name, value in outputs.items()} == expected_outputs
    events = log_path.read_text().splitlines()
    for earlier_name, later_name in workflow.orderings:
        if (start_event := f"start {later_name}") in events:
            assert f"end {earlier_name}" not in events[events.index(start_event) :], (earlier_name, later_name)
