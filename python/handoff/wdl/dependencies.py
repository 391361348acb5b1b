"""Finds the outputs and the source files that the evaluation of terms reads."""

from __future__ import annotations

from enum import IntEnum
from typing import Any

from WDL import Expr

from handoff.wdl.messages import RECORD_OUTPUT, get_record_name
from handoff.wdl.terms import (
    ArrayTerm,
    CallOutput,
    Coercion,
    Constant,
    Defaulted,
    Deferred,
    Gate,
    Gathered,
    Guarded,
    Indexed,
    PairTerm,
    Term,
    contains_files,
    list_paths,
)


class Access(IntEnum):
    """How much of the Files in a value is read. The size of a task's file is in its record.

    PATH is for a String that a command may open. It reads the Files of calls whose whole value the String may contain.
    """

    NAME = 0
    SIZE = 1
    CONTENT = 2
    PATH = 3


def _drops_paths(expression: Expr.Base) -> bool:
    """A sample's name must not fetch the other members of its struct, and most uses of sub() only build a name."""
    if isinstance(expression, Expr.Get):
        return bool(expression.member) and not contains_files(expression.type)
    return isinstance(expression, Expr.Apply) and expression.function_name == "sub"


class Dependencies:
    """The reads of a task that runs only if all `open_gates` are open.

    `inputs` tells for each output whether it is required. An output behind another gate is not, as it may be absent.
    """

    def __init__(self, open_gates: tuple[Gate, ...] = ()) -> None:
        self._open_gates = open_gates
        self.inputs = {f"{gate.task_name}/{get_record_name(str(gate.item_index))}": True for gate in open_gates}
        self.file_outputs: set[str] = set()
        self.sized_outputs: set[str] = set()
        self.source_paths: set[str] = set()

    def add_term(self, term: Term, access: Access, is_required: bool = True) -> None:
        if isinstance(term, Constant):
            if access in (Access.SIZE, Access.CONTENT):
                self.source_paths.update(list_paths(term.value))
        elif isinstance(term, CallOutput):
            self._add_input(f"{term.task_name}/{get_record_name(term.output_name)}", is_required)
            if term.file_output and access >= Access.CONTENT:
                self.file_outputs.add(term.file_output)
                self._add_input(term.file_output, is_required)
            elif term.file_output and access == Access.SIZE:
                self.sized_outputs.add(term.file_output)
        elif isinstance(term, Coercion):
            self.add_term(term.term, access, is_required)
        elif isinstance(term, Guarded | Indexed):
            for gate in term.gates:
                self._add_input(f"{gate.task_name}/{RECORD_OUTPUT}", is_required)
                is_required = is_required and gate in self._open_gates
            self.add_term(term.term, access, is_required)
        elif isinstance(term, ArrayTerm | Gathered):
            for item in term.items:
                self.add_term(item, access, is_required)
        elif isinstance(term, PairTerm | Defaulted):
            for child in term:
                self.add_term(child, access, is_required)
        elif isinstance(term, Deferred):
            self._add_expression(term.expression, term.bindings, access, is_required)

    def _add_input(self, name: str, is_required: bool) -> None:
        self.inputs[name] = is_required or self.inputs.get(name, False)

    def _add_expression(self, expression: Any, bindings: dict[str, Term], access: Access, is_required: bool) -> None:
        if isinstance(expression, Expr.Ident):
            self.add_term(bindings[expression.name], access, is_required)
        elif access == Access.PATH and _drops_paths(expression):
            access = Access.NAME
        elif isinstance(expression, Expr.Apply):
            if expression.function_name.startswith(("read_", "write_")):
                access = Access.CONTENT
            elif expression.function_name == "size":
                access = Access.SIZE
            elif expression.function_name in ("basename", "defined", "length"):
                access = Access.NAME
        for child in expression.children:
            self._add_expression(child, bindings, access, is_required)
