"""Unrolls a workflow into calls. Subworkflows are inlined, and each shard of a scatter gets its own scope."""

from __future__ import annotations

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from WDL import Expr, Tree, Value

from handoff.wdl.documents import make_error
from handoff.wdl.folding import ExpressionFolder, get_items, make_array
from handoff.wdl.library import Library
from handoff.wdl.runtime import Requirements, compute_requirements
from handoff.wdl.terms import ArrayTerm, CallOutput, Constant, Guarded, Term, contains_files, list_identifiers

# The output of every call that `after` refers to. It is no WDL identifier, and it is never evaluated.
_COMPLETION_OUTPUT = "_completion"


@dataclass(frozen=True)
class Context:
    """The position of a scope in the unrolled workflow, and what its calls wait for."""

    qualified_name: str
    shard_indexes: tuple[int, ...] = ()
    conditions: tuple[Term, ...] = ()
    prerequisites: tuple[Term, ...] = ()

    @property
    def task_name(self) -> str:
        return self.qualified_name + "".join(f"/shard-{index}" for index in self.shard_indexes)


@dataclass
class Call:
    """One shard of a call of a task."""

    context: Context
    node: Tree.Call | Tree.Task
    task: Tree.Task
    inputs: dict[str, Term]
    requirements: Requirements


@dataclass
class Plan:
    wdl_version: str
    calls: list[Call] = field(default_factory=list)
    outputs: dict[str, Term] = field(default_factory=dict)


def _list_named_nodes(node: Any) -> Iterator[Tree.Decl | Tree.Call]:
    if isinstance(node, Tree.WorkflowSection):
        for child in node.body:
            yield from _list_named_nodes(child)
    else:
        yield node


class _Scope:
    """Resolves the names of one body on demand, because WDL allows forward references.

    `inputs` has the values that a caller or the inputs file gives, also as `call.input`.
    """

    def __init__(
        self,
        plan: Plan,
        library: Library,
        context: Context,
        body: Sequence[Any],
        inputs: dict[str, Term],
        parent: _Scope | None = None,
    ) -> None:
        self._plan, self._library, self._context = plan, library, context
        self._body, self._inputs, self._parent = body, inputs, parent
        self._owners = {named.name: node for node in body for named in _list_named_nodes(node)}
        self._terms: dict[str, Term] = {}
        self._children: dict[int, list[_Scope]] = {}
        self._output_declarations: dict[str, Tree.Decl] = {}
        self._output_terms: dict[str, Term] = {}
        self._folder = ExpressionFolder(library, self._resolve_identifier, bool(context.conditions))

    def compile_body(self) -> None:
        for node in self._body:
            if isinstance(node, Tree.Decl):
                self.resolve_name(node.name)
            else:
                for child in self._expand_node(node):
                    child.compile_body()

    def resolve_name(self, name: str) -> Term:
        if name not in self._terms:
            node = self._owners.get(name.partition(".")[0])
            if node is None:
                assert self._parent, name
                return self._parent.resolve_name(name)
            self._terms[name] = self._compile_name(name, node)
        return self._terms[name]

    def resolve_output(self, name: str) -> Term:
        """The outputs of a workflow have their own namespace: one may have the name of an input or a call."""
        if name not in self._output_terms:
            self._output_terms[name] = self._compile_declaration(self._output_declarations[name], None)
        return self._output_terms[name]

    def _resolve_identifier(self, identifier: Expr.Ident) -> Term:
        declaration = self._output_declarations.get(identifier.name)
        if declaration is not None and identifier.referee is declaration:
            return self.resolve_output(identifier.name)
        return self.resolve_name(identifier.name)

    def _compile_declaration(self, declaration: Tree.Decl, argument: Term | None) -> Term:
        if argument is not None and declaration.expr and not declaration.type.optional:
            argument = self._folder.apply_default(argument, declaration.expr)
        if argument is None:
            argument = self._folder.fold_expression(declaration.expr) if declaration.expr else Constant(Value.Null())
        return self._folder.coerce_term(argument, declaration.type, declaration)

    def _compile_name(self, name: str, node: Any) -> Term:
        if isinstance(node, Tree.Decl):
            return self._compile_declaration(node, self._inputs.get(name))
        children = self._expand_node(node)
        if isinstance(node, Tree.Scatter):
            return make_array([child.resolve_name(name) for child in children])
        if isinstance(node, Tree.Conditional):
            if not children:
                return Constant(Value.Null())
            term, conditions = children[0].resolve_name(name), children[0]._context.conditions
            return Guarded(conditions[-1], term) if len(conditions) > len(self._context.conditions) else term
        output_name = name.partition(".")[2]
        if isinstance(node.callee, Tree.Task):
            return _make_call_output(self._make_call_context(node).task_name, node.callee, output_name)
        if output_name != _COMPLETION_OUTPUT:
            return children[0].resolve_output(output_name)
        calls = [named for member in node.callee.body for named in _list_named_nodes(member)]
        return ArrayTerm([children[0]._resolve_completion(call.name) for call in calls if isinstance(call, Tree.Call)])

    def _resolve_completion(self, call_name: str) -> Term:
        return self.resolve_name(f"{call_name}.{_COMPLETION_OUTPUT}")

    def _make_call_context(self, call: Tree.Call) -> Context:
        prerequisites = (*self._context.prerequisites, *map(self._resolve_completion, call.after))
        qualified_name = f"{self._context.qualified_name}.{call.name}"
        return replace(self._context, qualified_name=qualified_name, prerequisites=prerequisites)

    def _expand_node(self, node: Any) -> list[_Scope]:
        """Returns the scopes of a section or a subworkflow. A call of a task has none, and is added to the plan."""
        if id(node) not in self._children:
            children = self._expand_call(node) if isinstance(node, Tree.Call) else self._expand_section(node)
            self._children[id(node)] = children
        return self._children[id(node)]

    def _expand_call(self, call: Tree.Call) -> list[_Scope]:
        prefix = f"{call.name}."
        inputs = {name.removeprefix(prefix): term for name, term in self._inputs.items() if name.startswith(prefix)}
        inputs |= {name: self._folder.fold_expression(expression) for name, expression in call.inputs.items()}
        context = self._make_call_context(call)
        if isinstance(call.callee, Tree.Workflow):
            return [_Scope.from_workflow(self._plan, self._library, context, call.callee, inputs)]
        assert call.callee
        _Scope.add_call(self._plan, self._library, context, call, call.callee, inputs)
        return []

    def _expand_section(self, section: Tree.Scatter | Tree.Conditional) -> list[_Scope]:
        def make_child(context: Context) -> _Scope:
            return _Scope(self._plan, self._library, context, section.body, self._inputs, self)

        context, term = self._context, self._folder.fold_expression(section.expr)
        if isinstance(section, Tree.Conditional):
            if isinstance(term, Constant):
                return [make_child(context)] if term.value.value else []
            return [make_child(replace(context, conditions=(*context.conditions, term)))]
        items = get_items(term)
        if items is None:
            raise make_error(section, f"the width of the scatter over {section.expr} must be known before the run")
        children = []
        for index, item in enumerate(items):
            children.append(make_child(replace(context, shard_indexes=(*context.shard_indexes, index))))
            children[-1]._terms[section.variable] = item
        return children

    @staticmethod
    def from_workflow(
        plan: Plan, library: Library, context: Context, workflow: Tree.Workflow, inputs: dict[str, Term]
    ) -> _Scope:
        scope = _Scope(plan, library, context, [*(workflow.inputs or []), *workflow.body], inputs)
        scope._output_declarations = {declaration.name: declaration for declaration in workflow.outputs or []}
        return scope

    @staticmethod
    def add_call(
        plan: Plan,
        library: Library,
        context: Context,
        node: Tree.Call | Tree.Task,
        task: Tree.Task,
        inputs: dict[str, Term],
    ) -> None:
        """The runner evaluates the task's declarations. They are folded here only as far as `runtime` needs them."""
        declarations = [*(task.inputs or []), *task.postinputs]
        scope = _Scope(plan, library, context, declarations, inputs)
        arguments = {}
        for declaration in declarations:
            if declaration.name in inputs:
                # The runner replaces None with the default.
                wdl_type = declaration.type.copy(optional=True) if declaration.expr else declaration.type
                arguments[declaration.name] = scope._folder.coerce_term(inputs[declaration.name], wdl_type, node)
            elif _is_literal_input_file(declaration, task):
                arguments[declaration.name] = scope.resolve_name(declaration.name)
        requirements = compute_requirements(task, scope._folder.fold_expression)
        plan.calls.append(Call(context, node, task, arguments, requirements))


def _is_literal_input_file(declaration: Tree.Decl, task: Tree.Task) -> bool:
    """A literal default of a File input names a file of the submitter, which must be uploaded."""
    is_literal = declaration.expr is not None and not list_identifiers(declaration.expr)
    return is_literal and contains_files(declaration.type) and any(declaration is other for other in task.inputs or [])


def _make_call_output(task_name: str, task: Tree.Task, output_name: str) -> CallOutput:
    if output_name == _COMPLETION_OUTPUT:
        return CallOutput(task_name, output_name, has_files=False, is_optional=False)
    wdl_type = next(output.type for output in task.outputs if output.name == output_name)
    return CallOutput(task_name, output_name, contains_files(wdl_type), wdl_type.optional)


def compile_target(target: Tree.Workflow | Tree.Task, input_values: dict[str, Value.Base]) -> Plan:
    """Raises WorkflowError for whatever cannot run. It reads local files, and writes none."""
    plan, context = Plan(target.effective_wdl_version), Context(target.name)
    library = Library(plan.wdl_version, os.devnull, os.path.abspath)
    inputs: dict[str, Term] = {name: Constant(value) for name, value in input_values.items()}
    outputs: dict[str, Term] = {}
    if isinstance(target, Tree.Task):
        _Scope.add_call(plan, library, context, target, target, inputs)
        outputs = {output.name: _make_call_output(target.name, target, output.name) for output in target.outputs}
    else:
        scope = _Scope.from_workflow(plan, library, context, target, inputs)
        scope.compile_body()
        if target.outputs is not None:
            outputs = {output.name: scope.resolve_output(output.name) for output in target.outputs}
        elif plan.wdl_version == "1.0":
            outputs = {binding.name: scope.resolve_name(binding.name) for binding in target.effective_outputs}
    plan.outputs = {f"{target.name}.{name}": term for name, term in outputs.items()}
    return plan
