"""Terms stand for WDL values that may depend on the outputs of calls.

The compiler builds them. A worker evaluates those of a call, and the client those of the workflow's outputs.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from WDL import Env, Expr, StdLib, Type, Value


class WorkflowError(Exception):
    """An error whose message is complete, so that it is printed without a traceback."""


@dataclass
class Constant:
    value: Value.Base


@dataclass
class CallOutput:
    task_name: str
    output_name: str
    has_files: bool
    is_optional: bool


@dataclass
class ArrayTerm:
    items: list[Term]


@dataclass
class PairTerm:
    left: Term
    right: Term


@dataclass
class Guarded:
    """Is `term` if `condition` is true, and None otherwise."""

    condition: Term
    term: Term


@dataclass
class Defaulted:
    """Is `term`, or `default` if that is None."""

    term: Term
    default: Term


@dataclass
class Coercion:
    wdl_type: Type.Base
    term: Term


@dataclass
class Deferred:
    """An expression, with a term for each of its identifiers."""

    expression: Expr.Base
    bindings: dict[str, Term]


Term = Constant | CallOutput | ArrayTerm | PairTerm | Guarded | Defaulted | Coercion | Deferred


def walk_expression(expression: Any) -> Iterator[Expr.Base]:
    yield expression
    for child in expression.children:
        yield from walk_expression(child)


def list_identifiers(expression: Expr.Base) -> list[Expr.Ident]:
    return [node for node in walk_expression(expression) if isinstance(node, Expr.Ident)]


def contains_files(wdl_type: Type.Base) -> bool:
    return isinstance(wdl_type, Type.File) or any(map(contains_files, wdl_type.parameters))


def list_paths(value: Value.Base) -> Iterator[str]:
    if isinstance(value, Value.File):
        yield value.value
    for child in value.children:
        yield from list_paths(child)


def evaluate_term(term: Term, library: StdLib.Base, get_output: Callable[[CallOutput], Value.Base]) -> Value.Base:
    def evaluate_child(child: Term) -> Value.Base:
        return evaluate_term(child, library, get_output)

    if isinstance(term, Constant):
        return term.value
    if isinstance(term, CallOutput):
        return get_output(term)
    if isinstance(term, ArrayTerm):
        return Value.Array(Type.Any(), [evaluate_child(item) for item in term.items])
    if isinstance(term, PairTerm):
        left, right = evaluate_child(term.left), evaluate_child(term.right)
        return Value.Pair(left.type, right.type, (left, right))
    if isinstance(term, Guarded):
        return evaluate_child(term.term) if evaluate_child(term.condition).value else Value.Null()
    if isinstance(term, Defaulted):
        value = evaluate_child(term.term)
        return evaluate_child(term.default) if isinstance(value, Value.Null) else value
    if isinstance(term, Coercion):
        return evaluate_child(term.term).coerce(term.wdl_type)
    environment: Env.Bindings[Value.Base] = Env.Bindings()
    for name, wdl_type in {node.name: node.type for node in list_identifiers(term.expression)}.items():
        environment = environment.bind(name, evaluate_child(term.bindings[name]).coerce(wdl_type))
    return term.expression.eval(environment, library)


@dataclass
class Dependencies:
    """What the evaluation of some terms reads. A file is included only if its content may be read."""

    task_names: set[str] = field(default_factory=set)
    file_outputs: set[tuple[str, str]] = field(default_factory=set)
    local_paths: set[str] = field(default_factory=set)

    def add_term(self, term: Term, *, reads_files: bool) -> None:
        children: list[Term] = []
        if isinstance(term, Constant):
            self.local_paths.update(list_paths(term.value) if reads_files else ())
        elif isinstance(term, CallOutput):
            self.task_names.add(term.task_name)
            if reads_files and term.has_files:
                self.file_outputs.add((term.task_name, term.output_name))
        elif isinstance(term, ArrayTerm):
            children = term.items
        elif isinstance(term, PairTerm):
            children = [term.left, term.right]
        elif isinstance(term, Defaulted):
            children = [term.term, term.default]
        elif isinstance(term, Deferred):
            self._add_expression(term.expression, term.bindings, reads_files)
        else:
            children = [term.term]
            if isinstance(term, Guarded):
                self.add_term(term.condition, reads_files=False)
        for child in children:
            self.add_term(child, reads_files=reads_files)

    def _add_expression(self, expression: Any, bindings: dict[str, Term], reads_files: bool) -> None:
        if isinstance(expression, Expr.Ident):
            self.add_term(bindings[expression.name], reads_files=reads_files)
        elif isinstance(expression, Expr.Apply):
            if expression.function_name.startswith(("read_", "write_", "size")):
                reads_files = True
            elif expression.function_name in ("basename", "defined", "length"):
                reads_files = False
        for child in expression.children:
            self._add_expression(child, bindings, reads_files)
