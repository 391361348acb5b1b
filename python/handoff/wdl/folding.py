"""Turns expressions into terms, and evaluates the parts that depend on no call."""

from __future__ import annotations

import copy
import operator
from typing import Any, Protocol

from WDL import Error, Expr, Tree, Type, Value

from handoff.wdl.documents import make_error
from handoff.wdl.library import Library
from handoff.wdl.terms import (
    EVALUATION_ERRORS,
    ArrayTerm,
    CallOutput,
    Coercion,
    Constant,
    Defaulted,
    Deferred,
    Failure,
    Gate,
    Gathered,
    Guarded,
    Indexed,
    NoOutputs,
    PairTerm,
    Term,
    describe_error,
    evaluate_term,
    get_imported_version,
    list_identifiers,
    writes_file,
)

STRUCTURAL_FUNCTIONS = ("range", "length", "flatten", "transpose", "zip", "cross", "select_all", "select_first")
_SCALAR_CLASSES: dict[type, type] = {
    getattr(Type, name): getattr(Value, name) for name in ("Boolean", "Int", "Float", "String", "File")
}
# These are by the id of an expression, which its document keeps alive.
_LAST_EVALUATIONS: dict[int, tuple[tuple[Term, ...], Term]] = {}
_HOISTED_LENGTHS: dict[int, tuple[Expr.Base, dict[str, Expr.Base]]] = {}


class Namespace(Protocol):
    def get_name(self) -> str: ...

    def resolve_identifier(self, identifier: Expr.Ident) -> Term: ...

    def split_item(self, identifier: Expr.Ident, index: int) -> Guarded | None:
        """Returns the item as the output of a split task, unless the array belongs to the current shard alone."""


def make_array(items: list[Term]) -> Term:
    values = [item.value for item in items if isinstance(item, Constant)]
    return Constant(Value.Array(Type.Any(), values)) if len(values) == len(items) else ArrayTerm(items)


def gather_items(items: list[Guarded], is_prefix: bool) -> Term:
    return (
        Gathered(items, is_prefix) if any(item.gates for item in items) else make_array([item.term for item in items])
    )


def get_items(term: Term) -> list[Term] | None:
    """Returns the items of an array whose length is known, and None for any other term."""
    if isinstance(term, Constant) and isinstance(term.value, Value.Array):
        return [Constant(item) for item in term.value.value]
    return term.items if isinstance(term, ArrayTerm) else None


def _strip_length_check(term: Term) -> Term:
    """Removes the coercion of a gather to a nonempty array, which is also one of ExpressionFolder.checks."""
    is_check = isinstance(term, Coercion) and isinstance(term.term, Gathered) and isinstance(term.wdl_type, Type.Array)
    return term.term if isinstance(term, Coercion) and is_check else term


def get_possible_items(term: Term) -> Gathered | None:
    """Like get_items, but also for an array whose items have gates."""
    if isinstance(term := _strip_length_check(term), Gathered):
        return term
    items = get_items(term)
    return None if items is None else Gathered([Guarded((), item) for item in items], is_prefix=True)


def strip_coercions(term: Term) -> Term:
    return strip_coercions(term.term) if isinstance(term, Coercion) else term


def is_function_call(expression: Expr.Base, name: str) -> bool:
    return isinstance(expression, Expr.Apply) and expression.function_name == name


def _copy_without_lengths(node: Any, lengths: dict[str, Expr.Base]) -> Any:
    """Replaces each length() of an identifier with an identifier of its own, and adds that to `lengths`."""
    if isinstance(node, list | tuple):
        return type(node)(_copy_without_lengths(item, lengths) for item in node)
    if isinstance(node, dict):
        return {key: _copy_without_lengths(item, lengths) for key, item in node.items()}
    if not isinstance(node, Expr.Base) or not list_identifiers(node):
        return node
    if isinstance(node, Expr.Apply) and node.function_name == "length":
        argument = node.arguments[0]
        if isinstance(argument, Expr.Get) and not argument.member and not argument.type.optional:
            identifier = Expr.Ident(node.pos, str(node))
            identifier._type, lengths[identifier.name] = node.type, node
            return identifier
    node_copy = copy.copy(node)
    for name in vars(node).keys() - {"pos", "parent", "referee"}:
        vars(node_copy)[name] = _copy_without_lengths(vars(node)[name], lengths)
    return node_copy


class ExpressionFolder:
    """Folds the expressions of a scope that is reached only if `gates` are open. An error is then deferred.

    A task must evaluate `checks` if the scope is reached, because no other may read the terms that fail.
    """

    def __init__(self, library: Library, namespace: Namespace, gates: tuple[Gate, ...]) -> None:
        self._library, self._namespace, self._gates = library, namespace, gates
        self.checks: list[Term] = []

    def fold_optional_expression(self, expression: Expr.Base) -> Term:
        """For an expression that may never be evaluated. It adds no `checks`."""
        return ExpressionFolder(self._library, self._namespace, self._gates).fold_expression(expression)

    def report_failure(self, node: Error.SourceNode, message: str) -> Failure:
        """Raises if the scope has no gates."""
        if not self._gates:
            raise make_error(node, message)
        self.checks.append(failure := Failure(message))
        return failure

    def fold_expression(self, expression: Expr.Base) -> Term:
        if isinstance(expression, Expr.Get) and not expression.member:
            expression = expression.expr
        if isinstance(expression, Expr.Ident):
            return self._namespace.resolve_identifier(expression)
        if isinstance(expression, Expr.Apply) and (term := self._fold_array_access(expression)) is not None:
            return term
        bindings = {node.name: self._namespace.resolve_identifier(node) for node in list_identifiers(expression)}
        for binding in bindings.values():
            if isinstance(binding, Failure):
                return binding
        # A written file may contain paths, which are known only in the sandbox of its consumer.
        if writes_file(expression):
            return self._fold_structure(expression) or Deferred(expression, bindings, self._namespace.get_name())
        if all(isinstance(binding, Constant) for binding in bindings.values()):
            return self._evaluate_expression(expression, bindings)
        return self._fold_structure(expression) or self._fold_lengths(expression, bindings)

    def check_declaration(self, term: Term, node: Error.SourceNode) -> None:
        """Reports the error of an expression that only its write_* function has kept from being folded."""
        inner_term = strip_coercions(term)
        if isinstance(inner_term, Deferred) and all(
            isinstance(item, Constant) for item in inner_term.bindings.values()
        ):
            self._evaluate_constant(term, node)

    def coerce_term(self, term: Term, wdl_type: Type.Base, node: Error.SourceNode) -> Term:
        if isinstance(term, Constant):
            if type(term.value) is _SCALAR_CLASSES.get(type(wdl_type)) or (
                term.value.value is None and wdl_type.optional
            ):
                return term
            return self._evaluate_constant(Coercion(wdl_type, term, get_imported_version(node)), node)
        if isinstance(term, Failure):
            return term
        if isinstance(term, ArrayTerm) and isinstance(wdl_type, Type.Array):
            return ArrayTerm([self.coerce_term(item, wdl_type.item_type, node) for item in term.items])
        if isinstance(gather := _strip_length_check(term), Gathered) and isinstance(wdl_type, Type.Array):
            items = [self._coerce_guarded(item, wdl_type.item_type, node) for item in gather.items]
            is_nonempty = wdl_type.nonempty or gather is not term
            if not is_nonempty or not all(item.gates for item in items):
                return Gathered(items, gather.is_prefix)
            gates = Gathered([Guarded(item.gates, Constant(Value.Null())) for item in items], gather.is_prefix)
            self.checks += [Coercion(Type.Array(Type.Any(), nonempty=True), gates)] if gather is term else []
            return Coercion(Type.Array(wdl_type.item_type, nonempty=True), Gathered(items, gather.is_prefix))
        if isinstance(term, Guarded) and wdl_type.optional:
            return self._coerce_guarded(term, wdl_type, node)
        if isinstance(term, PairTerm) and isinstance(wdl_type, Type.Pair):
            left = self.coerce_term(term.left, wdl_type.left_type, node)
            return PairTerm(left, self.coerce_term(term.right, wdl_type.right_type, node))
        return Coercion(wdl_type, term, get_imported_version(node))

    def apply_default(self, argument: Term, default: Expr.Base) -> Term:
        """Returns a term for `argument`, or for `default` if that is None."""
        if is_defined(argument):
            return argument
        if isinstance(argument, Constant):
            return self.fold_expression(default)
        return Defaulted(argument, self.fold_optional_expression(default))

    def _coerce_guarded(self, item: Guarded, wdl_type: Type.Base, node: Error.SourceNode) -> Guarded:
        folder = ExpressionFolder(self._library, self._namespace, self._gates + item.gates)
        term = folder.coerce_term(item.term, wdl_type, node)
        self.checks += [Guarded(item.gates, check) for check in folder.checks]
        return Guarded(item.gates, term)

    def _evaluate_expression(self, expression: Expr.Base, bindings: dict[str, Term]) -> Term:
        """In a scatter, most expressions have the same operands as in the shard before."""
        operands, term = _LAST_EVALUATIONS.get(id(expression), ((), None))
        if term is None or not all(map(operator.is_, operands, bindings.values())):
            term = self._evaluate_constant(Deferred(expression, bindings), expression)
            if isinstance(term, Constant):
                _LAST_EVALUATIONS[id(expression)] = (tuple(bindings.values()), term)
        return term

    def _evaluate_constant(self, term: Term, node: Error.SourceNode) -> Term:
        try:
            return Constant(evaluate_term(term, self._library, NoOutputs()))
        except EVALUATION_ERRORS as error:
            subject = f"an input of call {node.name}" if isinstance(node, Tree.Call) else node
            return self.report_failure(node, f"cannot evaluate {subject}: {describe_error(error)}")

    def _fold_lengths(self, expression: Expr.Base, bindings: dict[str, Term]) -> Term:
        """Folds the length() calls within `expression`, so that `length(a.out) - 1` does not read each shard of `a`."""
        if id(expression) not in _HOISTED_LENGTHS:
            lengths: dict[str, Expr.Base] = {}
            _HOISTED_LENGTHS[id(expression)] = (_copy_without_lengths(expression, lengths), lengths)
        new_expression, lengths = _HOISTED_LENGTHS[id(expression)]
        if not lengths or isinstance(new_expression, Expr.Ident):
            return Deferred(expression, bindings)
        bindings = bindings | {name: self.fold_expression(length) for name, length in lengths.items()}
        bindings = {node.name: bindings[node.name] for node in list_identifiers(new_expression)}
        if all(isinstance(binding, Constant) for binding in bindings.values()):
            return self._evaluate_expression(new_expression, bindings)
        return Deferred(new_expression, bindings)

    def _fold_array_access(self, expression: Expr.Apply) -> Term | None:
        """Folds a subscript or length() in constant time, so that a shard depends on its own item alone."""
        if expression.function_name not in ("_at", "length") or not isinstance(
            expression.arguments[0].type, Type.Array
        ):
            return None
        array = _strip_length_check(self.fold_expression(expression.arguments[0]))
        if isinstance(array, ArrayTerm | Gathered):
            length = len(array.items)
        else:
            length = len(array.value.value) if isinstance(array, Constant) and array.value.value else 0
        if expression.function_name == "length":
            return Constant(Value.Int(length)) if length and not isinstance(array, Gathered) else None
        subscript = self.fold_expression(expression.arguments[1])
        if not isinstance(subscript, Constant) or not isinstance(subscript.value, Value.Int):
            return None
        index: int = subscript.value.value
        if isinstance(array, Constant | Failure) or index < 0:
            return Constant(array.value.value[index]) if isinstance(array, Constant) and 0 <= index < length else None
        if isinstance(array, ArrayTerm) or (isinstance(array, Gathered) and array.is_prefix):
            if index >= length:
                return self.report_failure(expression, f"cannot evaluate {expression}: index={index} is out of bounds")
            if isinstance(array, ArrayTerm):
                return array.items[index]
            item: Guarded | None = array.items[index]
        else:
            base = expression.arguments[0]
            identifier = base.expr if isinstance(base, Expr.Get) and not base.member else None
            item = self._namespace.split_item(identifier, index) if isinstance(identifier, Expr.Ident) else None
        if item is None:
            return None
        return item.term if all(gate in self._gates for gate in item.gates) else Indexed(*item)

    def _fold_structure(self, expression: Expr.Base) -> Term | None:
        """Evaluates an operation that needs only the structure of its arguments, or returns None."""
        if isinstance(expression, Expr.Array):
            array = make_array([self.fold_expression(item) for item in expression.items])
            return self.coerce_term(array, expression.type, expression)
        if isinstance(expression, Expr.Pair):
            return PairTerm(self.fold_expression(expression.left), self.fold_expression(expression.right))
        if isinstance(expression, Expr.Get) and isinstance(pair := self.fold_expression(expression.expr), PairTerm):
            return pair.left if expression.member == "left" else pair.right
        if isinstance(expression, Expr.IfThenElse):
            condition = self.fold_expression(expression.condition)
            if isinstance(condition, Constant):
                return self.fold_expression(expression.consequent if condition.value.value else expression.alternative)
        if isinstance(expression, Expr.Apply) and expression.function_name in STRUCTURAL_FUNCTIONS:
            if expression.function_name == "range":
                return self._fold_range(expression.arguments[0])
            arguments = [_strip_length_check(self.fold_expression(argument)) for argument in expression.arguments]
            return _fold_array_function(expression.function_name, arguments)
        return None

    def _fold_range(self, argument: Expr.Base) -> Term | None:
        length = self.fold_expression(argument)
        if isinstance(length, Constant) and isinstance(length.value, Value.Int) and length.value.value >= 0:
            return make_array([Constant(Value.Int(index)) for index in range(length.value.value)])
        if isinstance(argument, Expr.Apply) and argument.function_name == "length":
            array = _strip_length_check(self.fold_expression(argument.arguments[0]))
            if isinstance(array, Gathered) and array.is_prefix:
                items = [Guarded(item.gates, Constant(Value.Int(index))) for index, item in enumerate(array.items)]
                return Gathered(items, is_prefix=True)
        return None


def _select_defined_items(array: Gathered) -> Term | None:
    items = []
    for gates, term in array.items:
        while isinstance(term, Guarded):
            gates, term = gates + term.gates, term.term
        if is_defined(term):
            items.append(Guarded(gates, term))
        elif not isinstance(term, Constant):
            return None
    is_unchanged = [item.gates for item in items] == [item.gates for item in array.items]
    return gather_items(items, array.is_prefix and is_unchanged)


def _fold_array_function(name: str, arguments: list[Term]) -> Term | None:
    array = get_possible_items(arguments[0])
    if array is None:
        return None
    if name == "length":
        return None if isinstance(arguments[0], Gathered) else Constant(Value.Int(len(array.items)))
    if name == "select_all":
        return _select_defined_items(array)
    if name == "select_first":
        items = [
            item for item in array.items if not (isinstance(item.term, Constant) and item.term.value.value is None)
        ]
        return items[0].term if items and not items[0].gates and is_defined(items[0].term) else None
    operands = arguments if name in ("zip", "cross") else [item.term for item in array.items]
    rows = [row for row in map(get_possible_items, operands) if row is not None]
    if len(rows) != len(operands):
        return None
    if name == "flatten":
        items = [
            Guarded(outer.gates + item.gates, item.term)
            for outer, row in zip(array.items, rows, strict=True)
            for item in row.items
        ]
        return gather_items(items, is_prefix=False)
    if name == "cross":
        items = [
            Guarded(left.gates + right.gates, PairTerm(left.term, right.term))
            for left in rows[0].items
            for right in rows[1].items
        ]
        return gather_items(items, is_prefix=False)
    # Rows line up only if the same gates decide each column.
    if len({tuple(item.gates for item in row.items) for row in rows}) > 1:
        return None
    columns = list(zip(*(row.items for row in rows), strict=True))
    if name == "zip":
        items = [Guarded(left.gates, PairTerm(left.term, right.term)) for left, right in columns]
    elif isinstance(arguments[0], Gathered):
        return None
    else:
        items = [Guarded(column[0].gates, make_array([item.term for item in column])) for column in columns]
    return gather_items(items, all(row.is_prefix for row in rows))


def is_defined(term: Term) -> bool:
    """Returns False if the value is None or may be None."""
    if isinstance(term, Coercion):
        return not term.wdl_type.optional or is_defined(term.term)
    if isinstance(term, CallOutput):
        return not term.is_optional
    if isinstance(term, Constant):
        return term.value.value is not None
    return isinstance(term, ArrayTerm | Gathered | PairTerm | Failure)
