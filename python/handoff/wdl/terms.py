"""Terms stand for WDL values that may depend on the outputs of calls.

The compiler builds them. A worker evaluates those of its task, and the client those of the workflow's outputs.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any, NamedTuple, Protocol

from WDL import Env, Error, Expr, StdLib, Type, Value

from handoff.wdl.values import use_float_format


class WorkflowError(Exception):
    """An error whose message is complete, so that it is printed without a traceback."""


EVALUATION_ERRORS = (Error.RuntimeError, WorkflowError, OSError, ValueError)
# An environment has the name of its scope under this name, which is no WDL identifier.
SCOPE_BINDING = "_scope"


class WrittenFile(NamedTuple):
    """A file from a write_* function. Its contents depend on where its reader has the Files of `argument`."""

    function_name: str
    argument: Value.Base


class Gate(NamedTuple):
    """Is open if the array of a split task has an item at `index`. A true condition counts as one item.

    In a tuple of gates, each task runs only if the gates before it are open.
    """

    task_name: str
    item_index: int


class Constant(NamedTuple):
    value: Value.Base


class Failure(NamedTuple):
    """An error in a section that may not be reached, so that only its evaluation fails."""

    message: str


class CallOutput(NamedTuple):
    """An output of a call, or an item of a split task, whose `output_name` is the index.

    `file_output` is the output of the job that has its files, as TASK/OUTPUT.
    """

    task_name: str
    output_name: str
    file_output: str | None
    is_optional: bool


class ArrayTerm(NamedTuple):
    items: list[Term]


class PairTerm(NamedTuple):
    left: Term
    right: Term


class Guarded(NamedTuple):
    """Is `term` if all `gates` are open, and None otherwise."""

    gates: tuple[Gate, ...]
    term: Term


class Gathered(NamedTuple):
    """The array of the `items` whose gates are open. If `is_prefix`, no such item follows one with a closed gate."""

    items: list[Guarded]
    is_prefix: bool


class Indexed(NamedTuple):
    """An item of an array. Its index is out of bounds unless all `gates` are open."""

    gates: tuple[Gate, ...]
    term: Term


class Defaulted(NamedTuple):
    """Is `term`, or `default` if that is None."""

    term: Term
    default: Term


class Coercion(NamedTuple):
    """`wdl_version` is from get_imported_version."""

    wdl_type: Type.Base
    term: Term
    wdl_version: str = ""


class Deferred(NamedTuple):
    """An expression, with a term for each of its identifiers. `scope_name` tells the written files of shards apart."""

    expression: Expr.Base
    bindings: dict[str, Term]
    scope_name: str = ""


Term = (
    Constant
    | Failure
    | CallOutput
    | ArrayTerm
    | PairTerm
    | Guarded
    | Gathered
    | Indexed
    | Defaulted
    | Coercion
    | Deferred
)


class OutputSource(Protocol):
    """Both methods raise WorkflowError if the task has failed."""

    def get_output(self, output: CallOutput) -> Value.Base: ...

    def is_open(self, gate: Gate) -> bool: ...


class NoOutputs:
    def get_output(self, output: CallOutput) -> Value.Base:
        raise AssertionError(f"a constant expression refers to {output}")

    def is_open(self, gate: Gate) -> bool:
        raise AssertionError(f"a constant expression refers to {gate}")


def describe_error(error: BaseException) -> str:
    return str(error) or type(error).__name__


def get_imported_version(node: Any) -> str:
    """Returns the WDL version of the document of `node` if it differs from that of the main document, or ""."""
    return str(vars(node).get("imported_version", ""))


def walk_expression(expression: Any) -> Iterator[Expr.Base]:
    yield expression
    for child in expression.children:
        yield from walk_expression(child)


_IDENTIFIERS: dict[int, tuple[Expr.Base, list[Expr.Ident]]] = {}


def list_identifiers(expression: Expr.Base) -> list[Expr.Ident]:
    # Expressions are not hashable. The entry keeps its expression alive, so that the id is not reused.
    if id(expression) not in _IDENTIFIERS:
        identifiers = [node for node in walk_expression(expression) if isinstance(node, Expr.Ident)]
        _IDENTIFIERS[id(expression)] = (expression, identifiers)
    return _IDENTIFIERS[id(expression)][1]


# By the id of an expression, which its document keeps alive.
_WRITES_FILE: dict[int, bool] = {}


def writes_file(expression: Expr.Base) -> bool:
    if id(expression) not in _WRITES_FILE:
        names = (node.function_name for node in walk_expression(expression) if isinstance(node, Expr.Apply))
        _WRITES_FILE[id(expression)] = any(name.startswith("write_") for name in names)
    return _WRITES_FILE[id(expression)]


def contains_files(wdl_type: Type.Base) -> bool:
    return isinstance(wdl_type, Type.File) or any(map(contains_files, wdl_type.parameters))


def list_paths(value: Value.Base) -> Iterator[str]:
    if isinstance(value, Value.File):
        yield value.value
    for child in value.children:
        yield from list_paths(child)


def make_environment(scope_name: str) -> Env.Bindings[Value.Base]:
    environment: Env.Bindings[Value.Base] = Env.Bindings()
    return environment.bind(SCOPE_BINDING, Value.String(scope_name))


def evaluate_term(term: Term, library: StdLib.Base, source: OutputSource) -> Value.Base:
    def evaluate_child(child: Term) -> Value.Base:
        return evaluate_term(child, library, source)

    if isinstance(term, Constant):
        return term.value
    if isinstance(term, Coercion):
        value = evaluate_child(term.term)
        with use_float_format(term.wdl_version):
            return value.coerce(term.wdl_type)
    if isinstance(term, Deferred):
        environment = make_environment(term.scope_name)
        for name, wdl_type in {node.name: node.type for node in list_identifiers(term.expression)}.items():
            environment = environment.bind(name, evaluate_child(term.bindings[name]).coerce(wdl_type))
        with use_float_format(get_imported_version(term.expression)):
            return term.expression.eval(environment, library)
    if isinstance(term, CallOutput):
        return source.get_output(term)
    if isinstance(term, ArrayTerm):
        return Value.Array(Type.Any(), [evaluate_child(item) for item in term.items])
    if isinstance(term, Gathered):
        items = [item.term for item in term.items if all(map(source.is_open, item.gates))]
        return evaluate_child(ArrayTerm(items))
    if isinstance(term, PairTerm):
        left, right = evaluate_child(term.left), evaluate_child(term.right)
        return Value.Pair(left.type, right.type, (left, right))
    if isinstance(term, Guarded | Indexed):
        if all(map(source.is_open, term.gates)):
            return evaluate_child(term.term)
        if isinstance(term, Indexed):
            raise WorkflowError(f"index={term.gates[-1].item_index} is out of bounds")
        return Value.Null()
    if isinstance(term, Defaulted):
        value = evaluate_child(term.term)
        return evaluate_child(term.default) if isinstance(value, Value.Null) else value
    raise WorkflowError(term.message)
