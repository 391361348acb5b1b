"""Decides which tasks a call waits for, also where folding has removed their outputs from its terms.

A call waits for every call that its expressions name, and for all shards of a scatter. The exception is a shard that
takes its own item of another scatter: it waits only for that item, so that an added sample outdates no other.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import Protocol

from WDL import Expr, Type

from handoff.wdl.dependencies import Dependencies
from handoff.wdl.folding import STRUCTURAL_FUNCTIONS, is_function_call
from handoff.wdl.messages import COMPLETION_OUTPUT
from handoff.wdl.plan import Context, Prerequisite, Split
from handoff.wdl.terms import (
    ArrayTerm,
    CallOutput,
    Coercion,
    Defaulted,
    Deferred,
    Gate,
    Gathered,
    Guarded,
    Indexed,
    PairTerm,
    Term,
    list_identifiers,
)

Prerequisites = tuple[Prerequisite, ...]


class PrerequisiteScope(Protocol):
    def find_name_prerequisites(self, name: str, is_itemwise: bool) -> Prerequisites: ...

    def find_item_prerequisites(self, subscript: Expr.Apply) -> Prerequisites: ...

    def count_owner_levels(self, name: str) -> int:
        """Returns the number of scatters around the scope that has `name`, or around its argument."""


def join_prerequisites(groups: Iterable[Prerequisites]) -> Prerequisites:
    return tuple({prerequisite: None for group in groups for prerequisite in group})


def list_outputs(term: Term, gates: tuple[Gate, ...]) -> Iterator[Guarded]:
    """Yields the outputs that `term` reads. Each has `gates`, and the further ones that decide whether it exists."""
    children: Iterable[Term] = ()
    if isinstance(term, CallOutput):
        yield Guarded(gates, term)
    elif isinstance(term, Guarded | Indexed):
        gates, children = gates + term.gates, [term.term]
    elif isinstance(term, Coercion):
        children = [term.term]
    elif isinstance(term, ArrayTerm | Gathered):
        children = term.items
    elif isinstance(term, PairTerm | Defaulted):
        children = term
    elif isinstance(term, Deferred):
        children = term.bindings.values()
    for child in children:
        yield from list_outputs(child, gates)


def count_expression_levels(expression: Expr.Base, scope: PrerequisiteScope) -> int:
    """Returns the nesting level of the innermost scatter within which `expression` may vary."""
    return max((scope.count_owner_levels(node.name) for node in list_identifiers(expression)), default=0)


def _selects_own_item(subscript: Expr.Apply, scope: PrerequisiteScope) -> bool:
    """Whether the index varies within a scatter in which the array does not."""
    array_levels, index_levels = (count_expression_levels(argument, scope) for argument in subscript.arguments)
    return isinstance(subscript.arguments[0].type, Type.Array) and index_levels > array_levels


def find_prerequisites(expression: Expr.Base, scope: PrerequisiteScope, is_itemwise: bool = False) -> Prerequisites:
    """With `is_itemwise`, the reader takes one item of the array, and the producers of the items are left out."""
    if not any(scope.find_name_prerequisites(node.name, False) for node in list_identifiers(expression)):
        return ()
    if isinstance(expression, Expr.Ident):
        return scope.find_name_prerequisites(expression.name, is_itemwise)
    if isinstance(expression, Expr.Apply) and is_function_call(expression, "_at"):
        array, index = expression.arguments
        if _selects_own_item(expression, scope) and find_prerequisites(array, scope):
            own_item = () if is_itemwise else scope.find_item_prerequisites(expression)
            return (*find_prerequisites(array, scope, True), *find_prerequisites(index, scope), *own_item)
    keeps_items = isinstance(expression, Expr.Get | Expr.Array | Expr.IfThenElse) or (
        isinstance(expression, Expr.Apply) and expression.function_name in STRUCTURAL_FUNCTIONS
    )
    return join_prerequisites(
        find_prerequisites(child, scope, is_itemwise and keeps_items)
        for child in expression.children
        if isinstance(child, Expr.Base)
    )


def _remove_gates(outputs: Iterable[Guarded], open_gates: tuple[Gate, ...]) -> list[Term]:
    return [Guarded(tuple(gate for gate in gates if gate not in open_gates), term) for gates, term in outputs]


class PrerequisiteResolver:
    """Turns prerequisites into terms. The shards of a scatter wait through one of the `barriers`, in linear time."""

    def __init__(self) -> None:
        self.barriers: dict[Prerequisite, Split] = {}

    def list_terms(self, context: Context, dependencies: Dependencies) -> list[Term]:
        """Returns what the task of `context` must evaluate, beside the terms that have given it `dependencies`."""
        terms: list[Term] = []
        unused_arrays = [array for level, array in context.array_prerequisites if context.item_level <= level]
        for prerequisite in dict.fromkeys((*context.prerequisites, *unused_arrays)):
            if all(name in dependencies.inputs for name in prerequisite.outputs):
                continue
            if len(prerequisite.outputs) > 1 and prerequisite.context.shard_suffix != context.shard_suffix:
                terms.append(self._get_barrier_output(prerequisite))
            else:
                outputs = (output for name, output in prerequisite.outputs.items() if name not in dependencies.inputs)
                terms += _remove_gates(outputs, context.gates)
        return terms

    def _get_barrier_output(self, prerequisite: Prerequisite) -> Term:
        context = prerequisite.context
        if prerequisite not in self.barriers:
            term = ArrayTerm(_remove_gates(prerequisite.outputs.values(), context.gates))
            self.barriers[prerequisite] = Split(context, prerequisite.node, term, set())
        return CallOutput(context.task_name, COMPLETION_OUTPUT, file_output=None, is_optional=False)
