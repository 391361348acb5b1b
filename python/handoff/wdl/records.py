"""Reads the outputs of finished tasks, from a sandbox's in/ or from the results directory."""

from __future__ import annotations

from WDL import Value

from handoff.wdl.messages import COMPLETION_OUTPUT, LENGTH_OUTPUT, Record, StoredFile, get_record_name, read_message
from handoff.wdl.terms import CallOutput, Gate, WorkflowError, WrittenFile


class Records:
    """`files` and `written_files` have the Files of the records that were read, by their WDL values."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._records: dict[str, Record] = {}
        self.files: dict[str, list[StoredFile]] = {}
        self.written_files: dict[str, WrittenFile] = {}

    def find_path(self, value: str, file_outputs: set[str]) -> str | None:
        """Returns the path of a File in one of `file_outputs`."""
        return next((file.path for file in self.files.get(value, []) if file.output in file_outputs), None)

    def find_size(self, value: str) -> int | None:
        return self.files[value][0].size_bytes if value in self.files else None

    def get_output(self, output: CallOutput) -> Value.Base:
        record = self._get_record(output.task_name, output.output_name)
        return Value.Null() if output.output_name == COMPLETION_OUTPUT else record.values[output.output_name]

    def is_open(self, gate: Gate) -> bool:
        length: int = self._get_record(gate.task_name, LENGTH_OUTPUT).values[LENGTH_OUTPUT].value
        return gate.item_index < length

    def _get_record(self, task_name: str, output_name: str) -> Record:
        name = f"{task_name}/{get_record_name(output_name)}"
        if name not in self._records:
            try:
                self._records[name] = read_message(f"{self._directory}/{name}")
            except FileNotFoundError:
                # A record is read only behind open gates, so its task was not skipped.
                raise WorkflowError(f"{task_name} has failed") from None
            for file in self._records[name].files:
                self.files.setdefault(file.value, []).append(file)
            self.written_files.update(self._records[name].written_files)
        return self._records[name]
