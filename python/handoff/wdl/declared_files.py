"""Finds the files that a task names itself, so that they are staged and tracked like those of its arguments."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from WDL import Expr, Tree

from handoff.wdl.documents import list_members
from handoff.wdl.folding import ExpressionFolder, is_defined, is_function_call
from handoff.wdl.paths import is_relative
from handoff.wdl.plan import DeclaredFiles, Plan
from handoff.wdl.sources import list_term_sources
from handoff.wdl.terms import Constant, Term, WorkflowError, contains_files, list_identifiers, list_paths


def list_possible_paths(expression: Any) -> Iterator[Expr.Ident]:
    """Yields the identifiers of `expression` that are outside of basename() and defined()."""
    if isinstance(expression, Expr.Ident):
        yield expression
    elif not (is_function_call(expression, "basename") or is_function_call(expression, "defined")):
        for child in expression.children:
            yield from list_possible_paths(child)


def _uses_file_path(expression: Expr.Base | None) -> bool:
    """Whether a task's `expression` may contain the path of a File, which is absolute at run time."""
    nodes = list_possible_paths(expression) if expression else ()
    return any(contains_files(node.type) or _uses_file_path(getattr(node.referee, "expr", None)) for node in nodes)


def find_declared_files(
    plan: Plan, task: Tree.Task, arguments: dict[str, Term], folder: ExpressionFolder, has_image: bool
) -> DeclaredFiles:
    """Finds the existing files that the defaults and the private declarations of `task` name."""
    paths: dict[str, bool] = {}  # Whether the path may be built from that of a File.
    terms = []
    for declaration in list_members(task):
        expression, argument = declaration.expr, arguments.get(declaration.name)
        if expression is None or not contains_files(declaration.type):
            continue
        if argument is not None and (declaration.type.optional or is_defined(argument)):
            continue
        is_private = any(declaration is other for other in task.postinputs)
        is_in_image = has_image and is_private and not list_identifiers(expression)
        # The runner reports an error, if it evaluates the declaration.
        with suppress(WorkflowError):
            term = folder.fold_expression(expression)
            terms += [] if isinstance(term, Constant) else [term]
            for path in list_term_sources(term, declaration.type, plan.library):
                is_sibling = _uses_file_path(expression)
                is_in_work_directory = is_private and is_relative(path) and not is_sibling
                if not is_in_work_directory and not (is_in_image and path.startswith("/")):
                    paths[path] = is_sibling or paths.get(path, False)
    # The arguments need no look-up, which takes a request for a URL.
    values = [term.value for term in arguments.values() if isinstance(term, Constant)] if paths else []
    known_paths = {path for value in values for path in list_paths(value)}
    source_paths = []
    for path, is_sibling in paths.items():
        if path in known_paths or plan.files.has_file(path):
            source_paths.append(path)
        elif is_sibling:
            # The runner refuses any other URL that was not found, but takes this for a file that the command creates.
            plan.files.check_lookup(path)
    return DeclaredFiles(tuple(source_paths), tuple(terms))
