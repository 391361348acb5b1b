"""Turns a plan into a job with one task per split and per shard of a call."""

from __future__ import annotations

import graphlib
import hashlib
import os
import sys
from pathlib import Path
from typing import Any, NamedTuple

from WDL import Tree, Type

from handoff.job import Job
from handoff.wdl.call_runner import EXIT_CODE_ATTRIBUTES
from handoff.wdl.declared_files import list_possible_paths
from handoff.wdl.dependencies import Access, Dependencies
from handoff.wdl.documents import make_error
from handoff.wdl.messages import (
    COMPLETION_OUTPUT,
    LAUNCH_SCRIPT,
    RECORD_OUTPUT,
    WORKFLOW_OUTPUTS_FILE,
    WRITTEN_FILES_DIRECTORY,
    CallAction,
    Declaration,
    OutputsAction,
    Request,
    SplitAction,
    TaskDefinition,
    encode_message,
    encode_request,
    get_item_output,
    get_record_name,
)
from handoff.wdl.paths import make_absolute
from handoff.wdl.plan import Call, Context, Plan, Split
from handoff.wdl.prerequisites import PrerequisiteResolver
from handoff.wdl.storage import check_source
from handoff.wdl.terms import CallOutput, Guarded, Term, WorkflowError, contains_files, list_identifiers

# A longer request is uploaded, because one argument is limited to 131,071 bytes.
_MAX_ARGUMENT_LENGTH = 100_000
_EXIT_ATTRIBUTES = (*EXIT_CODE_ATTRIBUTES, "failOnStderr")
# The results of this task go to the top of the results URL, after all others.
_SUMMARY_TASK_NAME = ".handoff-summary"
_RUNNER_COMMAND = [sys.executable, str(Path(__file__).resolve().with_name("bootstrap.py"))]


def _compute_digest(text: str) -> str:
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:32]


def _sort_declarations(inputs: list[Tree.Decl], others: list[Tree.Decl]) -> list[Declaration]:
    by_name = {declaration.name: declaration for declaration in (*inputs, *others)}
    input_names = {declaration.name for declaration in inputs}
    graph = {
        name: [node.name for node in list_identifiers(declaration.expr) if node.referee is by_name.get(node.name)]
        if declaration.expr
        else []
        for name, declaration in by_name.items()
    }
    names = graphlib.TopologicalSorter(graph).static_order()
    return [Declaration(name, by_name[name].type, by_name[name].expr, name in input_names) for name in names]


def _make_definition(task: Tree.Task, has_unknown_memory: bool) -> TaskDefinition:
    """A known `memory` is left out, so that a change to it outdates no result."""
    names = (*_EXIT_ATTRIBUTES, *(["memory"] if has_unknown_memory else []))
    return TaskDefinition(
        declarations=_sort_declarations(task.inputs or [], task.postinputs),
        command=task.command,
        outputs=_sort_declarations([], task.outputs),
        runtime={name: task.runtime[name] for name in names if name in task.runtime},
        wdl_version=task.effective_wdl_version,
    )


def _is_text(wdl_type: Type.Base) -> bool:
    return _is_text(wdl_type.item_type) if isinstance(wdl_type, Type.Array) else isinstance(wdl_type, Type.String)


def _find_input_accesses(definition: TaskDefinition) -> dict[str, Access]:
    expressions = [definition.command, *(item.expression for item in (*definition.declarations, *definition.outputs))]
    path_names = {node.name for expression in expressions if expression for node in list_possible_paths(expression)}
    accesses = {}
    for name, wdl_type, _, _ in definition.declarations:
        text_access = Access.PATH if name in path_names and _is_text(wdl_type) else Access.NAME
        accesses[name] = Access.CONTENT if contains_files(wdl_type) else text_access
    return accesses


def _add_sibling_files(dependencies: Dependencies, plan: Plan) -> None:
    """A path that is built from a call's File may name any File output of that call."""
    for task_name, is_required in dependencies.sibling_reads:
        producer = plan.calls_by_name.get(task_name)
        for output in producer.task.outputs if producer else ():
            if isinstance(output.type, Type.File):
                term = CallOutput(task_name, output.name, f"{task_name}/{output.name}", output.type.optional)
                dependencies.add_term(term, Access.CONTENT, is_required)


def find_output_dependencies(plan: Plan, access: Access = Access.CONTENT) -> Dependencies:
    dependencies = Dependencies(plan.library)
    for term in plan.outputs.values():
        dependencies.add_term(term, access)
    _add_sibling_files(dependencies, plan)
    return dependencies


class _TaskTemplate(NamedTuple):
    """What the calls of one WDL task share."""

    definition_input: str
    input_accesses: dict[str, Access]
    file_output_types: dict[str, Type.Base]


class _JobBuilder:
    """Which files a task stores depends on its readers. So all dependencies are found before any task is added."""

    def __init__(self, plan: Plan, directory: Path, resolves_images: bool, constant_directory: bool) -> None:
        # WDL declares what a task reads through its File inputs, so handoff need not search the commands for paths.
        self.job = Job(plan.name, external={}, constant_directory=constant_directory)
        self._plan, self._directory, self._resolves_images = plan, directory, resolves_images
        self._delivered = find_output_dependencies(plan)
        self._read_outputs: set[str] = set()
        self._sized_outputs: set[str] = set()
        self._read_items: dict[str, set[int]] = {}
        self._file_inputs: dict[str, str] = {}
        self._source_inputs: dict[str, str] = {}
        self._templates: dict[tuple[int, bool], _TaskTemplate] = {}
        self._resolver = PrerequisiteResolver()
        self._note_reads(self._delivered)

    def find_call_dependencies(self, call: Call) -> Dependencies:
        template = self._get_template(call)
        dependencies = Dependencies(self._plan.library, call.context.gates)
        dependencies.inputs[template.definition_input] = True
        for name, term in call.inputs.items():
            dependencies.add_term(term, template.input_accesses[name])
        dependencies.source_paths.update(call.declared_files.source_paths)
        for term in call.declared_files.terms:
            declared = Dependencies(self._plan.library, call.context.gates)
            declared.add_term(term, Access.CONTENT)
            dependencies.sibling_reads |= declared.sibling_reads
        _add_sibling_files(dependencies, self._plan)
        return self._note_reads(dependencies)

    def find_split_dependencies(self, split: Split) -> Dependencies:
        """Must follow those of all tasks that read its items, because it gets files only if they do."""
        if split.array_output:
            indexes = {index for index in split.item_indexes if split.get_file_output(index) in self._read_outputs}
            self._read_items.setdefault(split.array_output, set()).update(indexes)
        dependencies = Dependencies(self._plan.library, split.context.gates)
        dependencies.add_term(split.term, self._get_access(split))
        return self._note_reads(dependencies)

    def add_call(self, call: Call, dependencies: Dependencies) -> None:
        context, requirements, template = call.context, call.requirements, self._get_template(call)
        whole_types: dict[str, Type.Base] = {}
        item_types: dict[str, Type.Base] = {}
        for name, wdl_type in template.file_output_types.items():
            indexes = sorted(self._read_items.get(output := f"{context.task_name}/{name}", ()))
            if isinstance(wdl_type, Type.Array):
                item_types |= {get_item_output(name, index): wdl_type.item_type for index in indexes}
            if not indexes or output in self._read_outputs:
                whole_types[name] = wdl_type
        # The worker packs and unpacks a directory, but only there does a delivered file keep its name.
        file_outputs = {
            name: not isinstance(wdl_type, Type.File) or f"{context.task_name}/{name}" in self._delivered.inputs
            for name, wdl_type in (whole_types | item_types).items()
        }
        runtime = {name: term for name, term in call.runtime.items() if name in _EXIT_ATTRIBUTES}
        self._add_task(
            context,
            call.node,
            CallAction(
                template.definition_input,
                call.inputs,
                runtime,
                requirements.has_unknown_memory,
                file_outputs,
                list(call.declared_files.source_paths),
            ),
            [*self._resolver.list_terms(context, dependencies), *requirements.failures],
            dependencies,
            image=requirements.image if self._resolves_images else None,
            outputs=[RECORD_OUTPUT, *whole_types],
            optional_outputs=list(item_types) or None,
            results=self._list_results(context, list(file_outputs)),
            cpus=requirements.cpu_count,
            memory=requirements.memory_steps_bytes or None,
            resources={"gpu": 1} if requirements.needs_gpu else None,
            retries=requirements.retry_count + len(requirements.memory_steps_bytes[1:]),
        )

    def add_split(self, split: Split, dependencies: Dependencies) -> None:
        indexes, access = sorted(split.item_indexes), self._get_access(split)
        records_sizes, stores_files = access >= Access.SIZE, access == Access.CONTENT
        item_outputs = [get_record_name(str(index)) for index in indexes]
        item_outputs += [str(index) for index in indexes if stores_files]
        self._add_task(
            split.context,
            split.node,
            SplitAction(split.term, [] if split.max_length else indexes, split.max_length, records_sizes, stores_files),
            self._resolver.list_terms(split.context, dependencies),
            dependencies,
            outputs=[RECORD_OUTPUT],
            optional_outputs=item_outputs,
            results=self._list_results(split.context, item_outputs),
            retries=0,
        )

    def add_barriers(self) -> None:
        """Must follow the calls and the splits. The barriers become splits of the plan."""
        for split in self._resolver.barriers.values():
            self._plan.splits.append(split)
            self.add_split(split, self.find_split_dependencies(split))

    def add_outputs_task(self, results_url: str) -> None:
        """It follows every other task, so that a workflow that fails writes no outputs."""
        for path in self._delivered.source_paths:
            if reason := check_source(path):
                raise WorkflowError(f"output of workflow {self._plan.name}: {reason}")
        contexts = [call.context for call in self._plan.calls] + [split.context for split in self._plan.splits]
        prerequisites: list[Term] = [
            Guarded(context.gates, CallOutput(context.task_name, COMPLETION_OUTPUT, None, False))
            for context in contexts
        ]
        paths = sorted(self._list_sources(self._delivered))
        absolute_paths = {path: make_absolute(path) for path in paths if make_absolute(path) != path}
        task_name = f"{self._plan.name}.workflow-outputs"
        self._add_task(
            Context(task_name),
            None,
            OutputsAction(self._plan.outputs, results_url, absolute_paths, sorted(self._delivered.file_outputs)),
            prerequisites,
            find_output_dependencies(self._plan, Access.NAME),
            outputs=[WORKFLOW_OUTPUTS_FILE],
            optional_outputs=[WRITTEN_FILES_DIRECTORY],
            results=[WRITTEN_FILES_DIRECTORY],
        )
        # This is a task of its own, because outputs.json must also follow the written files that it names.
        source = f"{task_name}/{WORKFLOW_OUTPUTS_FILE}"
        self.job.add_task(
            _SUMMARY_TASK_NAME,
            ["cp", f"in/{source}", "out/"],
            inputs=[source],
            outputs=[WORKFLOW_OUTPUTS_FILE],
            results=[WORKFLOW_OUTPUTS_FILE],
        )

    def _note_reads(self, dependencies: Dependencies) -> Dependencies:
        self._read_outputs |= dependencies.file_outputs
        self._sized_outputs |= dependencies.sized_outputs
        return dependencies

    def _list_sources(self, dependencies: Dependencies) -> set[str]:
        paths = dependencies.source_paths
        return paths.union(filter(self._plan.files.has_file, dependencies.possible_sources - paths))

    def _get_access(self, split: Split) -> Access:
        outputs = [split.get_file_output(index) for index in split.item_indexes]
        if not self._read_outputs.isdisjoint(outputs):
            return Access.SIZE if split.array_output else Access.CONTENT
        return Access.NAME if self._sized_outputs.isdisjoint(outputs) else Access.SIZE

    def _list_results(self, context: Context, outputs: list[str]) -> list[str]:
        """Every record is a result, so that a resume need not repeat a task whose files nobody needs."""
        return [RECORD_OUTPUT, *(name for name in outputs if f"{context.task_name}/{name}" in self._delivered.inputs)]

    def _add_task(
        self,
        context: Context,
        node: Any,
        action: CallAction | SplitAction | OutputsAction,
        prerequisites: list[Term],
        dependencies: Dependencies,
        image: str | None = None,
        **keys: Any,
    ) -> None:
        for term in prerequisites:
            dependencies.add_term(term, Access.NAME)
        task_name, inputs = context.task_name, dependencies.inputs
        paths = sorted(self._list_sources(dependencies))
        source_files = {path: self._add_source(path, node, task_name) for path in paths}
        inputs.update(dict.fromkeys(source_files.values(), True))
        locations = {path: location for path in paths if (location := self._plan.files.find_location(path)) != path}
        file_outputs = sorted(dependencies.file_outputs)
        argument = encode_request(
            Request(task_name, self._plan.wdl_version, action, prerequisites, file_outputs, source_files, locations)
        )
        if len(argument) > _MAX_ARGUMENT_LENGTH:
            inputs[name := self._add_message(argument)] = True
            argument = f"@in/{name}"
        # As a wrapper, the runner stays outside the container, and gets the command that starts it.
        self.job.add_task(
            task_name,
            ["bash", LAUNCH_SCRIPT] if image else [*_RUNNER_COMMAND, argument],
            wrapper=[*_RUNNER_COMMAND, argument] if image else None,
            container=image,
            inputs=[name for name, is_required in inputs.items() if is_required],
            optional_inputs=[name for name, is_required in inputs.items() if not is_required] or None,
            background="kill",
            array=context.qualified_name,
            **keys,
        )

    def _get_template(self, call: Call) -> _TaskTemplate:
        task, has_unknown_memory = call.task, call.requirements.has_unknown_memory
        key = (id(task), has_unknown_memory)
        if key not in self._templates:
            definition = _make_definition(task, has_unknown_memory)
            self._templates[key] = _TaskTemplate(
                self._add_message(encode_message(definition)),
                _find_input_accesses(definition),
                {output.name: output.type for output in task.outputs if contains_files(output.type)},
            )
        return self._templates[key]

    def _add_file(self, name: str, path: str) -> str:
        if name not in self._file_inputs:
            self._file_inputs[name] = self.job.add_file(name, path)
        return self._file_inputs[name]

    def _add_message(self, text: str) -> str:
        path = self._directory / _compute_digest(text)
        path.write_text(text)
        return self._add_file(f"messages/{path.name}", str(path))

    def _add_source(self, path: str, node: Any, task_name: str) -> str:
        if path not in self._source_inputs:
            if reason := check_source(path):
                raise make_error(node, f"input of call {task_name}: {reason}")
            absolute_path = make_absolute(path)
            self._source_inputs[path] = self._add_file(f"inputs/{_compute_digest(absolute_path)}", absolute_path)
        return self._source_inputs[path]


def build_job(
    plan: Plan, directory: Path, *, results_url: str | None, resolves_images: bool, constant_directory: bool = False
) -> Job:
    """Writes files that the job uploads to `directory`, which must exist until the upload has ended.

    Without `resolves_images`, the job names no image, so that its validation contacts no registry.
    """
    builder = _JobBuilder(plan, directory, resolves_images, constant_directory)
    call_dependencies = [builder.find_call_dependencies(call) for call in plan.calls]
    split_dependencies = [builder.find_split_dependencies(split) for split in reversed(plan.splits)]
    for call, dependencies in zip(plan.calls, call_dependencies, strict=True):
        builder.add_call(call, dependencies)
    for split, dependencies in zip(plan.splits, reversed(split_dependencies), strict=True):
        builder.add_split(split, dependencies)
    builder.add_barriers()
    if results_url:
        builder.add_outputs_task(results_url)
    return builder.job
