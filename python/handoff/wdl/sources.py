"""Finds the constant Strings that may become Files when a task evaluates a term."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress

from WDL import Expr, Type

from handoff.wdl.library import Library
from handoff.wdl.terms import (
    EVALUATION_ERRORS,
    ArrayTerm,
    Coercion,
    Constant,
    Defaulted,
    Deferred,
    Gathered,
    Guarded,
    Indexed,
    NoOutputs,
    PairTerm,
    Term,
    contains_files,
    evaluate_term,
    list_identifiers,
    list_paths,
    writes_file,
)


def _list_operands(expression: Expr.Base, wdl_type: Type.Base) -> list[tuple[Expr.Base, Type.Base]]:
    """Returns the operands that become part of the value unchanged, each with the type that `wdl_type` gives it."""
    item_type = wdl_type.item_type if isinstance(wdl_type, Type.Array) else Type.Any()
    member_types = (wdl_type.members if isinstance(wdl_type, Type.StructInstance) else None) or {}
    value_type = wdl_type.item_type[1] if isinstance(wdl_type, Type.Map) else Type.Any()
    optional_type = wdl_type.copy(optional=True)
    if isinstance(expression, Expr.IfThenElse):
        return [(expression.consequent, wdl_type), (expression.alternative, wdl_type)]
    if isinstance(expression, Expr.Array):
        return [(item, item_type) for item in expression.items]
    if isinstance(expression, Expr.Pair):
        return list(zip((expression.left, expression.right), wdl_type.parameters, strict=False))
    if isinstance(expression, Expr.Struct):
        return [(member, member_types.get(name, value_type)) for name, member in expression.members.items()]
    if isinstance(expression, Expr.Map):
        if isinstance(wdl_type, Type.Map):
            return [operand for item in expression.items for operand in zip(item, wdl_type.item_type, strict=True)]
        return [(item, member_types.get(str(key).strip("\"'"), value_type)) for key, item in expression.items]
    if isinstance(expression, Expr.Get) and isinstance(expression.expr.type, Type.Pair):
        types = (wdl_type, Type.Any()) if expression.member == "left" else (Type.Any(), wdl_type)
        return [(expression.expr, Type.Pair(*types))]
    if not isinstance(expression, Expr.Apply):
        return []
    name, arguments = expression.function_name, expression.arguments
    if name == "_at" and isinstance(arguments[0].type, Type.Map):
        return [(arguments[0], Type.Map((Type.Any(), optional_type)))]
    if name in ("_at", "select_first", "flatten"):
        return [(arguments[0], Type.Array(optional_type))]
    if name == "select_all":
        return [(arguments[0], Type.Array(item_type.copy(optional=True)))]
    if name == "transpose":
        return [(arguments[0], wdl_type)]
    if name in ("zip", "cross"):
        return list(zip(arguments, map(Type.Array, item_type.parameters), strict=False))
    return []


def list_term_sources(term: Term, wdl_type: Type.Base, library: Library) -> Iterator[str]:
    """Yields the constant paths that may be Files of `term` after its coercion to `wdl_type`."""
    children: list[tuple[Term, Type.Base]] = []
    if isinstance(term, Constant):
        with suppress(*EVALUATION_ERRORS):
            yield from list_paths(term.value.coerce(wdl_type))
    elif isinstance(term, Deferred):
        yield from list_expression_sources(term.expression, term.bindings, wdl_type, library)
    elif isinstance(term, Coercion | Guarded | Indexed):
        children = [(term.term, wdl_type)]
    elif isinstance(term, Defaulted):
        children = [(child, wdl_type) for child in term]
    elif isinstance(term, PairTerm):
        children = list(zip(term, wdl_type.parameters, strict=False))
    elif isinstance(term, ArrayTerm | Gathered) and isinstance(wdl_type, Type.Array):
        children = [(item, wdl_type.item_type) for item in term.items]
    for child, child_type in children:
        yield from list_term_sources(child, child_type, library)


def list_expression_sources(
    expression: Expr.Base, bindings: dict[str, Term], wdl_type: Type.Base, library: Library
) -> Iterator[str]:
    """Like list_term_sources, for a part of a Deferred with `bindings`."""
    if not contains_files(wdl_type):
        return
    if isinstance(expression, Expr.Get) and not expression.member and isinstance(expression.expr, Expr.Ident):
        yield from list_term_sources(bindings[expression.expr.name], wdl_type, library)
    elif writes_file(expression) or not all(
        isinstance(bindings[identifier.name], Constant) for identifier in list_identifiers(expression)
    ):
        for operand, operand_type in _list_operands(expression, wdl_type):
            yield from list_expression_sources(operand, bindings, operand_type, library)
    else:
        # The task reports the error, if it evaluates this part.
        with suppress(*EVALUATION_ERRORS):
            value = evaluate_term(Deferred(expression, bindings), library, NoOutputs())
            yield from list_term_sources(Constant(value), wdl_type, library)
