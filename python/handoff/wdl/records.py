"""Reads the outputs of finished calls, from a sandbox's in/ or from the results directory."""

from __future__ import annotations

from collections.abc import Iterable
from pathlib import Path

from WDL import Value

from handoff.wdl.messages import RECORD_OUTPUT, CallRecord, decode_message, format_call_path
from handoff.wdl.terms import CallOutput


class CallRecords:
    """`paths` maps the value of each File output of `file_outputs` to its path."""

    def __init__(self, directory: Path, task_names: Iterable[str], file_outputs: set[tuple[str, str]]) -> None:
        self._records: dict[str, CallRecord] = {
            name: decode_message((directory / name / RECORD_OUTPUT).read_text()) for name in task_names
        }
        self.paths = {
            format_call_path(task_name, path): str(directory / task_name / output_name / path)
            for task_name, output_name in sorted(file_outputs)
            for path in self._records[task_name].files.get(output_name, [])
        }

    def get_output(self, output: CallOutput) -> Value.Base:
        return self._records[output.task_name].values[output.output_name]
