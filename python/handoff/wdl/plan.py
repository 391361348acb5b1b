"""The unrolled workflow, which the compiler produces and the job builder turns into tasks."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from WDL import Tree

from handoff.wdl.library import Library
from handoff.wdl.messages import get_item_output, get_record_name
from handoff.wdl.runtime import Requirements
from handoff.wdl.storage import SourceFiles
from handoff.wdl.terms import CallOutput, Gate, Guarded, Term


def count_shard_levels(name: str) -> int:
    return name.count("/shard-")


class Prerequisite:
    """Tasks that must have finished or been skipped. `context` is that of a barrier task for them, if one is needed.

    `outputs` has one of each task, with all its gates, by the name of its record. A task that names this
    prerequisite has at least its `item_level`; see Context.
    """

    def __init__(self, context: Context, node: Tree.WorkflowNode, outputs: Iterable[Guarded], item_level: int) -> None:
        self.context, self.node, self.item_level = context, node, item_level
        self.outputs = {
            f"{output.term.task_name}/{get_record_name(output.term.output_name)}": output
            for output in outputs
            if isinstance(output.term, CallOutput)
        }


class Context(NamedTuple):
    """The position of a scope in the unrolled workflow. Its tasks are skipped unless all `gates` are open.

    `shard_count` is the product of the widths of the scatters around it. `item_level` is the nesting level of the
    innermost one whose shard takes its own item of another scatter, or 0. Each of `array_prerequisites` has the
    highest `item_level` at which it applies.
    """

    qualified_name: str
    shard_suffix: str = ""
    gates: tuple[Gate, ...] = ()
    prerequisites: tuple[Prerequisite, ...] = ()
    array_prerequisites: tuple[tuple[int, Prerequisite], ...] = ()
    shard_count: int = 1
    item_level: int = 0

    @property
    def task_name(self) -> str:
        return self.qualified_name + self.shard_suffix


class DeclaredFiles(NamedTuple):
    """`terms` depend on calls, so they may name further File outputs of those."""

    source_paths: tuple[str, ...] = ()
    terms: tuple[Term, ...] = ()


@dataclass
class Call:
    """One shard of a call of a task. `runtime` has the attributes that the inputs file sets.

    `declared_files` has the Files that the task's own declarations name.
    """

    context: Context
    node: Tree.Call | Tree.Task
    task: Tree.Task
    inputs: dict[str, Term]
    runtime: dict[str, Term]
    requirements: Requirements
    declared_files: DeclaredFiles


@dataclass
class Split:
    """A task that evaluates a condition or an array, and has an optional output for each of `item_indexes`."""

    context: Context
    node: Tree.WorkflowNode
    term: Term
    item_indexes: set[int]
    max_length: int | None = None
    array_output: str | None = None

    def get_file_output(self, index: int) -> str:
        """The call that has `array_output` stores the files of each item itself, so that the split copies none."""
        return get_item_output(self.array_output, index) if self.array_output else f"{self.context.task_name}/{index}"


@dataclass
class Plan:
    """A split follows the splits whose items it reads."""

    name: str
    wdl_version: str
    files: SourceFiles
    library: Library
    calls: list[Call] = field(default_factory=list)
    splits: list[Split] = field(default_factory=list)
    outputs: dict[str, Term] = field(default_factory=dict)

    @cached_property
    def calls_by_name(self) -> dict[str, Call]:
        """Requires a complete plan."""
        return {call.context.task_name: call for call in self.calls}
