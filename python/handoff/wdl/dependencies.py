"""Finds the outputs and the source files that the evaluation of terms reads."""

from __future__ import annotations

from enum import IntEnum
from typing import Any

from WDL import Expr, Type

from handoff.wdl.library import Library
from handoff.wdl.messages import RECORD_OUTPUT, get_record_name
from handoff.wdl.sources import list_expression_sources, list_term_sources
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
    SIBLINGS is for a File whose path is built from another, so that it may be any File output of the same call.
    """

    NAME = 0
    SIZE = 1
    CONTENT = 2
    PATH = 3
    SIBLINGS = 4


def _reads_sources(access: Access) -> bool:
    return access not in (Access.NAME, Access.PATH)


def _drops_paths(expression: Expr.Base) -> bool:
    """A sample's name must not fetch the other members of its struct, and most uses of sub() only build a name."""
    if isinstance(expression, Expr.Get):
        return bool(expression.member) and not contains_files(expression.type)
    return isinstance(expression, Expr.Apply) and expression.function_name == "sub"


def _builds_text(expression: Expr.Base) -> bool:
    is_text_function = isinstance(expression, Expr.Apply) and expression.function_name in ("sub", "_add")
    return is_text_function or isinstance(expression, Expr.String)


class Dependencies:
    """The reads of a task that runs only if all `open_gates` are open.

    `inputs` tells for each output whether it is required. An output behind another gate is not, as it may be absent.
    `possible_sources` has Strings that may become Files. Such a file need not exist unless the task reads it.
    """

    def __init__(self, library: Library, open_gates: tuple[Gate, ...] = ()) -> None:
        self._library, self._open_gates = library, open_gates
        self.inputs = {f"{gate.task_name}/{get_record_name(str(gate.item_index))}": True for gate in open_gates}
        self.file_outputs: set[str] = set()
        self.sized_outputs: set[str] = set()
        self.source_paths: set[str] = set()
        self.possible_sources: set[str] = set()
        self.sibling_reads: dict[tuple[str, bool], None] = {}  # Each key is a task and whether it is required.

    def add_term(self, term: Term, access: Access, is_required: bool = True) -> None:
        if isinstance(term, Constant):
            if _reads_sources(access):
                self.source_paths.update(list_paths(term.value))
        elif isinstance(term, CallOutput):
            self._add_input(f"{term.task_name}/{get_record_name(term.output_name)}", is_required)
            if term.file_output and access >= Access.CONTENT:
                self.file_outputs.add(term.file_output)
                self._add_input(term.file_output, is_required)
                if access == Access.SIBLINGS:
                    self.sibling_reads[term.task_name, is_required] = None
            elif term.file_output and access == Access.SIZE:
                self.sized_outputs.add(term.file_output)
        elif isinstance(term, Coercion):
            if _reads_sources(access) and not isinstance(term.term, CallOutput) and contains_files(term.wdl_type):
                self.possible_sources.update(list_term_sources(term.term, term.wdl_type, self._library))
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
        elif access == Access.CONTENT and _builds_text(expression):
            access = Access.SIBLINGS
        elif isinstance(expression, Expr.Apply):
            if expression.function_name.startswith(("read_", "write_")):
                access = Access.CONTENT
            elif expression.function_name == "size":
                access = Access.SIZE
            elif expression.function_name in ("basename", "defined", "length"):
                access = Access.NAME
            if expression.function_name.startswith("read_") or expression.function_name == "size":
                argument, file_type = expression.arguments[0], Type.File(optional=True)
                wdl_type = Type.Array(file_type) if isinstance(argument.type, Type.Array) else file_type
                self.possible_sources.update(list_expression_sources(argument, bindings, wdl_type, self._library))
        elif isinstance(expression, Expr.Struct) and _reads_sources(access):
            self.possible_sources.update(list_expression_sources(expression, bindings, expression.type, self._library))
        for child in expression.children:
            self._add_expression(child, bindings, access, is_required)
