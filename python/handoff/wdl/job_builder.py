"""Turns a plan into a job with one task per shard of a call."""

from __future__ import annotations

import graphlib
import hashlib
import os
import sys
from pathlib import Path

from WDL import Tree

from handoff.job import Job
from handoff.wdl.compiler import Call, Plan
from handoff.wdl.documents import check_local_file, make_error
from handoff.wdl.messages import RECORD_OUTPUT, CallRequest, Declaration, TaskDefinition, encode_message
from handoff.wdl.terms import Dependencies, contains_files, list_identifiers

# A longer request is uploaded, because one argument is limited to 131,071 bytes.
_MAX_ARGUMENT_LENGTH = 100_000
_EXIT_ATTRIBUTES = ("returnCodes", "return_codes", "continueOnReturnCode", "failOnStderr")
_RUNNER_SCRIPT = (
    f"import sys; sys.path.append({str(Path(__file__).resolve().parents[2])!r}); "
    "from handoff.wdl.runner import main; main()"
)


def _compute_digest(text: str) -> str:
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:32]


def _sort_declarations(declarations: list[Tree.Decl]) -> list[Declaration]:
    by_name = {declaration.name: declaration for declaration in declarations}
    graph = {
        name: [node.name for node in list_identifiers(declaration.expr) if node.referee is by_name.get(node.name)]
        if declaration.expr
        else []
        for name, declaration in by_name.items()
    }
    names = graphlib.TopologicalSorter(graph).static_order()
    return [Declaration(name, by_name[name].type, by_name[name].expr) for name in names]


def _make_definition(task: Tree.Task) -> TaskDefinition:
    return TaskDefinition(
        wdl_version=task.effective_wdl_version,
        declarations=_sort_declarations([*(task.inputs or []), *task.postinputs]),
        command=task.command,
        outputs=_sort_declarations(task.outputs),
        exit_attributes={name: task.runtime[name] for name in _EXIT_ATTRIBUTES if name in task.runtime},
    )


def find_output_dependencies(plan: Plan) -> Dependencies:
    dependencies = Dependencies()
    for term in plan.outputs.values():
        dependencies.add_term(term, reads_files=True)
    return dependencies


class _JobBuilder:
    def __init__(self, name: str, plan: Plan, directory: Path) -> None:
        # WDL declares what a task reads through its File inputs, so handoff need not search the commands for paths.
        self.job = Job(name, external={})
        self._directory = directory
        self._delivered_outputs = find_output_dependencies(plan).file_outputs
        self._file_inputs: dict[str, str] = {}
        self._definition_inputs: dict[int, str] = {}

    def add_call(self, call: Call) -> None:
        context, requirements = call.context, call.requirements
        dependencies = Dependencies()
        for declaration in (*(call.task.inputs or []), *call.task.postinputs):
            if declaration.name in call.inputs:
                dependencies.add_term(call.inputs[declaration.name], reads_files=contains_files(declaration.type))
        for term in (*context.conditions, *context.prerequisites):
            dependencies.add_term(term, reads_files=False)
        if id(call.task) not in self._definition_inputs:
            self._definition_inputs[id(call.task)] = self._add_message(encode_message(_make_definition(call.task)))
        request = CallRequest(
            task_name=context.task_name,
            definition_input=self._definition_inputs[id(call.task)],
            inputs=call.inputs,
            conditions=list(context.conditions),
            producer_names=sorted(dependencies.task_names),
            file_outputs=dependencies.file_outputs,
            local_files={path: self._add_local_file(path, call) for path in sorted(dependencies.local_paths)},
        )
        inputs = [
            request.definition_input,
            *sorted(set(request.local_files.values())),
            *(f"{name}/{RECORD_OUTPUT}" for name in request.producer_names),
            *(f"{name}/{output}" for name, output in sorted(dependencies.file_outputs)),
        ]
        argument = encode_message(request)
        if len(argument) > _MAX_ARGUMENT_LENGTH:
            inputs.append(self._add_message(argument))
            argument = f"@in/{inputs[-1]}"
        file_outputs = [output.name for output in call.task.outputs if contains_files(output.type)]
        results = [name for name in file_outputs if (context.task_name, name) in self._delivered_outputs]
        self.job.add_task(
            context.task_name,
            [sys.executable, "-c", _RUNNER_SCRIPT, argument],
            inputs=inputs,
            outputs=[RECORD_OUTPUT, *file_outputs],
            results=[RECORD_OUTPUT, *results],
            cpus=requirements.cpu_count,
            memory=requirements.memory_bytes,
            resources={"gpu": 1} if requirements.needs_gpu else None,
            retries=requirements.retry_count,
            background="kill",
            array=context.qualified_name,
        )

    def _add_file(self, name: str, path: Path) -> str:
        if name not in self._file_inputs:
            self._file_inputs[name] = self.job.add_file(name, path)
        return self._file_inputs[name]

    def _add_message(self, text: str) -> str:
        path = self._directory / _compute_digest(text)
        path.write_text(text)
        return self._add_file(f"messages/{path.name}", path)

    def _add_local_file(self, path: str, call: Call) -> str:
        if reason := check_local_file(path):
            raise make_error(call.node, f"input of call {call.context.task_name}: {reason}")
        absolute_path = Path(os.path.abspath(path))
        # Files of one directory get names with one parent, by which the runner places them beside each other.
        name = f"inputs/{_compute_digest(str(absolute_path.parent))}/{_compute_digest(absolute_path.name)}"
        return self._add_file(name, absolute_path)


def build_job(name: str, plan: Plan, directory: Path) -> Job:
    """Writes files that the job uploads to `directory`, which must exist until the upload has ended."""
    builder = _JobBuilder(name, plan, directory)
    for call in plan.calls:
        builder.add_call(call)
    return builder.job
