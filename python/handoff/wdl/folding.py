"""Turns expressions into terms, and evaluates the parts that depend on no call."""

from __future__ import annotations

from collections.abc import Callable

from WDL import Error, Expr, Type, Value

from handoff.wdl.documents import make_error
from handoff.wdl.library import Library
from handoff.wdl.terms import (
    ArrayTerm,
    CallOutput,
    Coercion,
    Constant,
    Defaulted,
    Deferred,
    PairTerm,
    Term,
    evaluate_term,
    list_identifiers,
    walk_expression,
)


def make_array(items: list[Term]) -> Term:
    values = [item.value for item in items if isinstance(item, Constant)]
    return Constant(Value.Array(Type.Any(), values)) if len(values) == len(items) else ArrayTerm(items)


def get_items(term: Term) -> list[Term] | None:
    """Returns the items of an array whose length is known, and None for any other term."""
    if isinstance(term, Constant) and isinstance(term.value, Value.Array):
        return [Constant(item) for item in term.value.value]
    return term.items if isinstance(term, ArrayTerm) else None


def _reject_output(output: CallOutput) -> Value.Base:
    raise AssertionError(f"a constant expression refers to {output}")


class ExpressionFolder:
    """Folds the expressions of one scope.

    If `is_guarded`, a call decides whether they are evaluated at all, so an error is deferred to the run.
    """

    def __init__(self, library: Library, resolve_identifier: Callable[[Expr.Ident], Term], is_guarded: bool) -> None:
        self._library = library
        self._resolve_identifier = resolve_identifier
        self._is_guarded = is_guarded

    def fold_expression(self, expression: Expr.Base) -> Term:
        if isinstance(expression, Expr.Ident):
            return self._resolve_identifier(expression)
        if isinstance(expression, Expr.Get) and not expression.member:
            return self.fold_expression(expression.expr)
        if isinstance(expression, Expr.Apply) and (item := self._fold_subscript(expression)):
            return item
        bindings = {node.name: self._resolve_identifier(node) for node in list_identifiers(expression)}
        term = Deferred(expression, bindings)
        # A written file may contain paths, which are known only in the sandbox of its consumer.
        writes_file = any(
            isinstance(node, Expr.Apply) and node.function_name.startswith("write_")
            for node in walk_expression(expression)
        )
        if not writes_file and all(isinstance(binding, Constant) for binding in bindings.values()):
            return self._evaluate_constant(term, expression)
        return self._fold_structure(expression) or term

    def coerce_term(self, term: Term, wdl_type: Type.Base, node: Error.SourceNode) -> Term:
        if isinstance(term, Constant):
            return self._evaluate_constant(Coercion(wdl_type, term), node)
        if isinstance(term, ArrayTerm) and isinstance(wdl_type, Type.Array):
            return ArrayTerm([self.coerce_term(item, wdl_type.item_type, node) for item in term.items])
        if isinstance(term, PairTerm) and isinstance(wdl_type, Type.Pair):
            left = self.coerce_term(term.left, wdl_type.left_type, node)
            return PairTerm(left, self.coerce_term(term.right, wdl_type.right_type, node))
        return Coercion(wdl_type, term)

    def apply_default(self, argument: Term, default: Expr.Base) -> Term:
        """Returns a term for `argument`, or for `default` if that is None."""
        if _is_defined(argument):
            return argument
        default_term = self.fold_expression(default)
        return default_term if isinstance(argument, Constant) else Defaulted(argument, default_term)

    def _evaluate_constant(self, term: Term, node: Error.SourceNode) -> Term:
        try:
            return Constant(evaluate_term(term, self._library, _reject_output))
        except (Error.RuntimeError, ValueError, OSError) as error:
            if self._is_guarded:
                return term
            raise make_error(node, f"cannot evaluate {node}: {str(error) or type(error).__name__}") from error

    def _fold_subscript(self, expression: Expr.Apply) -> Term | None:
        """Selects an item in constant time, so that a shard depends on that item alone."""
        if expression.function_name != "_at" or not isinstance(expression.arguments[0].type, Type.Array):
            return None
        array, index = map(self.fold_expression, expression.arguments)
        if not isinstance(index, Constant) or not isinstance(index.value, Value.Int) or index.value.value < 0:
            return None
        if isinstance(array, ArrayTerm) and index.value.value < len(array.items):
            return array.items[index.value.value]  # type: ignore[no-any-return]
        if isinstance(array, Constant) and index.value.value < len(array.value.value):
            return Constant(array.value.value[index.value.value])
        return None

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
        if isinstance(expression, Expr.Apply):
            return self._fold_function(expression)
        return None

    def _fold_function(self, expression: Expr.Apply) -> Term | None:
        name = expression.function_name
        if name not in ("range", "length", "flatten", "transpose", "zip", "cross", "select_all", "select_first"):
            return None
        arguments = [self.fold_expression(argument) for argument in expression.arguments]
        if name == "range" and isinstance(arguments[0], Constant) and arguments[0].value.value >= 0:
            return Constant(Value.Array(Type.Int(), [Value.Int(index) for index in range(arguments[0].value.value)]))
        items = get_items(arguments[0])
        if items is None:
            return None
        if name == "length":
            return Constant(Value.Int(len(items)))
        if name in ("select_all", "select_first"):
            items = [item for item in items if not (isinstance(item, Constant) and item.value.value is None)]
            if name == "select_first":
                return items[0] if items and _is_defined(items[0]) else None
            return make_array(items) if all(map(_is_defined, items)) else None
        operands = arguments if name in ("zip", "cross") else items
        rows = [row for row in map(get_items, operands) if row is not None]
        if len(rows) != len(operands):
            return None
        if name == "flatten":
            return make_array([item for row in rows for item in row])
        if name == "cross":
            return make_array([PairTerm(left, right) for left in rows[0] for right in rows[1]])
        if len({len(row) for row in rows}) > 1:
            return None
        if name == "zip":
            return make_array([PairTerm(left, right) for left, right in zip(*rows, strict=True)])
        return make_array([make_array(list(column)) for column in zip(*rows, strict=True)])


def _is_defined(term: Term) -> bool:
    """Returns False if the value is None or may be None."""
    if isinstance(term, Coercion):
        return not term.wdl_type.optional or _is_defined(term.term)
    if isinstance(term, CallOutput):
        return not term.is_optional
    if isinstance(term, Constant):
        return term.value.value is not None
    return isinstance(term, ArrayTerm | PairTerm)
