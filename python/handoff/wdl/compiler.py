"""Unrolls a workflow into calls. Subworkflows are inlined, and each shard of a scatter gets its own scope.

A section whose expression depends on a call gets a split task, whose gates skip the shards that do not exist.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from WDL import Expr, Tree, Type, Value

from handoff.wdl.declared_files import find_declared_files
from handoff.wdl.dependencies import Access, Dependencies
from handoff.wdl.documents import RUNTIME_PREFIX, list_members, list_named_nodes, make_error
from handoff.wdl.folding import (
    ExpressionFolder,
    gather_items,
    get_possible_items,
    is_defined,
    is_function_call,
    strip_coercions,
)
from handoff.wdl.library import Library
from handoff.wdl.messages import COMPLETION_OUTPUT
from handoff.wdl.plan import Call, Context, Plan, Prerequisite, Split, count_shard_levels
from handoff.wdl.prerequisites import (
    Prerequisites,
    count_expression_levels,
    find_prerequisites,
    join_prerequisites,
    list_outputs,
)
from handoff.wdl.runtime import Requirements, compute_requirements
from handoff.wdl.storage import SourceFiles
from handoff.wdl.terms import (
    ArrayTerm,
    CallOutput,
    Constant,
    Deferred,
    Gate,
    Gathered,
    Guarded,
    Term,
    WorkflowError,
    contains_files,
    get_imported_version,
    list_identifiers,
)
from handoff.wdl.values import select_float_format

_MAX_TASK_COUNT = 12_000_000


@dataclass
class _Compilation:
    """What all scopes share. The keys of the caches are the ids of nodes of the syntax tree."""

    plan: Plan
    max_scatter: int
    uses_containers: bool
    owners_by_body: dict[int, dict[str, Any]] = field(default_factory=dict)
    fixed_requirements: dict[int, Requirements] = field(default_factory=dict)
    used_names: dict[int, set[str]] = field(default_factory=dict)


def _name_section(node: Any) -> str:
    """Returns a name such as scatter-if-align, after the first member. It is unique, and has no line number."""
    if not isinstance(node, Tree.WorkflowSection):
        return str(node.name)
    member = next(member for member in node.body if any(list_named_nodes(member)))
    return f"{'scatter' if isinstance(node, Tree.Scatter) else 'if'}-{_name_section(member)}"


class _Scope:
    """Resolves the names of a workflow, a section or a task on demand, because WDL allows forward references.

    `inputs` has the values that a caller or the inputs file gives, also as `call.input`.
    """

    def __init__(
        self, compilation: _Compilation, context: Context, node: Any, inputs: dict[str, Term], parent: _Scope | None
    ) -> None:
        self._compilation, self._context, self._node = compilation, context, node
        self._inputs, self._parent = inputs, parent
        if id(node) not in compilation.owners_by_body:
            owners = {named.name: member for member in list_members(node) for named in list_named_nodes(member)}
            compilation.owners_by_body[id(node)] = owners
        self._owners = compilation.owners_by_body[id(node)]
        self._terms: dict[str, Term] = {}
        self._children: dict[int, list[_Scope]] = {}
        self._output_terms: dict[str, Term] = {}
        self._item_splits: dict[str, Split] = {}
        self._prerequisites: dict[tuple[str, bool], Prerequisites] = {}
        self._item_prerequisites: dict[int, Prerequisites] = {}
        self._call_item_levels: dict[str, int] = {}
        # For a subworkflow: what its arguments have in the scope of its caller.
        self._argument_levels: dict[str, int] = {}
        self._argument_prerequisites: dict[str, Prerequisites] = {}
        self._variable_item_level = 0  # For a shard: the item_level of a task that names the scatter's variable.
        self._is_prefix = True  # For a shard: whether it keeps its index if others of its scatter are skipped.
        self._folder = ExpressionFolder(compilation.plan.library, self, context.gates)

    def compile_body(self) -> None:
        for node in list_members(self._node):
            if isinstance(node, Tree.Decl):
                self._folder.check_declaration(self.resolve_name(node.name), node)
            elif any(list_named_nodes(node)):
                for child in self._expand_node(node):
                    child.compile_body()
        for output in getattr(self._node, "outputs", None) or ():
            self._folder.check_declaration(self.resolve_output(output.name), output)
        if self._folder.checks:
            name = "declarations" if self._parent is None else _name_section(self._node)
            self._add_split(f"check-{name}", self._node, ArrayTerm(self._folder.checks), set())

    def get_name(self) -> str:
        return self._context.task_name

    def resolve_name(self, name: str) -> Term:
        scope = self._find_owner(name)
        if name not in scope._terms:
            scope._terms[name] = scope._compile_name(name, scope._owners[name.partition(".")[0]])
        return scope._terms[name]

    def resolve_output(self, name: str) -> Term:
        """The outputs of a workflow have their own namespace: one may have the name of an input or a call."""
        if name not in self._output_terms:
            declaration = next(output for output in self._node.outputs if output.name == name)
            self._output_terms[name] = self._compile_declaration(declaration, None)
        return self._output_terms[name]

    def resolve_identifier(self, identifier: Expr.Ident) -> Term:
        if self._parent is None and any(identifier.referee is output for output in self._node.outputs or []):
            return self.resolve_output(identifier.name)
        return self.resolve_name(identifier.name)

    def split_item(self, identifier: Expr.Ident, index: int) -> Guarded | None:
        if self._parent is None:
            return None
        owner, term = self._find_owner(identifier.name), self.resolve_name(identifier.name)
        is_cheap = isinstance(strip_coercions(term), CallOutput) and not contains_files(identifier.type)
        if is_cheap or owner._context.shard_suffix == self._context.shard_suffix:
            return None
        if identifier.name not in owner._item_splits:
            # The scopes that have the name, from its section outwards, differ in their depth.
            name = f"items-{identifier.name}-{owner._count_ancestors()}"
            if isinstance(owner._node, Tree.Scatter) and owner._node.variable == identifier.name:
                name = f"items-{_name_section(owner._node)}"
            owner._item_splits[identifier.name] = owner._add_split(name, self._node, term, set())
        split = owner._item_splits[identifier.name]
        split.item_indexes.add(index)
        return _make_item(split, index, identifier.type)

    def count_owner_levels(self, name: str) -> int:
        owner = self._find_owner(name)
        return owner._argument_levels.get(name, count_shard_levels(owner._context.shard_suffix))

    def find_name_prerequisites(self, name: str, is_itemwise: bool) -> Prerequisites:
        scope = self._find_owner(name)
        # All outputs of a call have the same prerequisites, so they share one barrier.
        key = (name if is_itemwise else name.partition(".")[0], is_itemwise)
        if key not in scope._prerequisites:
            scope._prerequisites[key] = scope._compile_prerequisites(name, is_itemwise)
        return scope._prerequisites[key]

    def find_item_prerequisites(self, subscript: Expr.Apply) -> Prerequisites:
        if id(subscript) not in self._item_prerequisites:
            name = f"item-{len(self._item_prerequisites)}-{_name_section(self._node)}"
            self._item_prerequisites[id(subscript)] = ()
            # The subscript may be in a branch that is not evaluated.
            with suppress(WorkflowError):
                term = self._folder.fold_optional_expression(subscript)
                array_level, index_level = (count_expression_levels(item, self) for item in subscript.arguments)
                item_level = index_level if self._reads_shard(term, array_level) else 0
                outputs = list_outputs(term, self._context.gates)
                self._item_prerequisites[id(subscript)] = self._make_prerequisites(
                    name, self._node, outputs, item_level
                )
        return self._item_prerequisites[id(subscript)]

    def _reads_shard(self, item: Term, array_level: int) -> bool:
        """Whether `item` comes from a scatter that its array gathers, and not from a task that has the whole array."""
        dependencies = Dependencies(self._compilation.plan.library)
        dependencies.add_term(item, Access.NAME)
        return any(count_shard_levels(name) > array_level for name in dependencies.inputs)

    def _make_prerequisites(self, name: str, node: Any, outputs: Iterable[Guarded], item_level: int) -> Prerequisites:
        item_level = min(item_level, count_shard_levels(self._context.shard_suffix))
        prerequisite = Prerequisite(self._make_task_context(f"wait-{name}"), node, outputs, item_level)
        return (prerequisite,) if prerequisite.outputs or item_level else ()

    def _compile_prerequisites(self, name: str, is_itemwise: bool) -> Prerequisites:
        head, gates = name.partition(".")[0], self._context.gates
        node = self._owners.get(head)
        if isinstance(node, Tree.Decl):
            # The context has the itemwise prerequisites of a subworkflow's arguments.
            of_argument = () if is_itemwise else self._argument_prerequisites.get(name, ())
            argument = self._inputs.get(name)
            if node.expr is None or (argument is not None and is_defined(argument)):
                return of_argument
            return of_argument + find_prerequisites(node.expr, self, is_itemwise)
        if is_itemwise:
            term = self.resolve_name(name)
            has_items = isinstance(strip_coercions(term), ArrayTerm | Gathered | CallOutput)
            return () if has_items else self.find_name_prerequisites(name, False)
        if node is None:
            if isinstance(self._terms[name], Constant):
                return ()
            item_outputs = list_outputs(self._terms[name], gates)
            return self._make_prerequisites(
                _name_section(self._node), self._node, item_outputs, self._variable_item_level
            )
        barrier_name, children = f"{head}-{self._count_ancestors()}", self._expand_node(node)
        if isinstance(node, Tree.Call):
            completions = list_outputs(self._resolve_completion(head), gates)
            own = self._make_prerequisites(barrier_name, node, completions, self._call_item_levels[head])
            if not children:
                return own
            # All calls of a subworkflow may be skipped.
            inputs = [] if own else [find_prerequisites(expression, self) for expression in node.inputs.values()]
            return join_prerequisites([own, *inputs])
        inherited = join_prerequisites(child.find_name_prerequisites(name, False) for child in children)
        if name == head or not children:
            inherited += find_prerequisites(node.expr, self)
        outer, outputs = [], list[Guarded]()
        for prerequisite in inherited:
            context = prerequisite.context
            if len(context.gates) <= len(gates) and len(context.shard_suffix) <= len(self._context.shard_suffix):
                outer.append(prerequisite)
            else:
                outputs += prerequisite.outputs.values()
        return (*outer, *self._make_prerequisites(barrier_name, node, outputs, _get_item_level(inherited)))

    def _count_ancestors(self) -> int:
        return 0 if self._parent is None else 1 + self._parent._count_ancestors()

    def _find_owner(self, name: str) -> _Scope:
        scope, head = self, name.partition(".")[0]
        while name not in scope._terms and head not in scope._owners:
            assert scope._parent, name
            scope = scope._parent
        return scope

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
        if isinstance(node, Tree.WorkflowSection):
            gate_count = len(self._context.gates)
            items = [Guarded(child._context.gates[gate_count:], child.resolve_name(name)) for child in children]
            if isinstance(node, Tree.Scatter):
                return gather_items(items, all(child._is_prefix for child in children))
            if not items:
                return Constant(Value.Null())
            return items[0] if items[0].gates else items[0].term
        output_name = name.partition(".")[2]
        if isinstance(node.callee, Tree.Task):
            context = self._context
            task_name = f"{context.qualified_name}.{node.name}{context.shard_suffix}"
            return _make_call_output(task_name, node.callee, output_name)
        if output_name != COMPLETION_OUTPUT:
            return children[0].resolve_output(output_name)
        calls = [named for named in list_named_nodes(node.callee) if isinstance(named, Tree.Call)]
        return ArrayTerm([children[0]._resolve_completion(call.name) for call in calls])

    def _resolve_completion(self, call_name: str) -> Term:
        return self.resolve_name(f"{call_name}.{COMPLETION_OUTPUT}")

    def _expand_node(self, node: Any) -> list[_Scope]:
        """Returns the scopes of a section or a subworkflow. A call of a task has none, and is added to the plan."""
        if id(node) not in self._children:
            if isinstance(node, Tree.Call):
                self._children[id(node)] = self._expand_call(node)
            elif isinstance(node, Tree.Scatter):
                self._children[id(node)] = self._expand_scatter(node)
            else:
                self._children[id(node)] = self._expand_conditional(node)
        return self._children[id(node)]

    def _expand_call(self, call: Tree.Call) -> list[_Scope]:
        prefix = f"{call.name}."
        inputs = {name.removeprefix(prefix): term for name, term in self._inputs.items() if name.startswith(prefix)}
        inputs |= {name: self._folder.fold_expression(expression) for name, expression in call.inputs.items()}
        context = self._context._replace(qualified_name=f"{self._context.qualified_name}.{call.name}")
        for name in call.after:
            context = _add_prerequisites(context, self.find_name_prerequisites(f"{name}.{COMPLETION_OUTPUT}", False))
        argument_levels, argument_prerequisites = {}, {}
        for name, expression in call.inputs.items():
            prerequisites = find_prerequisites(expression, self)
            if isinstance(call.callee, Tree.Workflow) and name in self._list_used_names(call.callee):
                argument_prerequisites[name] = prerequisites
                argument_levels[name] = level = count_expression_levels(expression, self)
                context = self._add_array_prerequisites(context, expression, inputs[name], level)
            else:
                context = _add_prerequisites(context, prerequisites)
        self._call_item_levels[call.name] = context.item_level
        scope = _Scope(self._compilation, context, call.callee, inputs, None)
        if isinstance(call.callee, Tree.Workflow):
            scope._argument_levels, scope._argument_prerequisites = argument_levels, argument_prerequisites
            return [scope]
        scope.add_call(call)
        return []

    def _list_used_names(self, workflow: Tree.Workflow) -> set[str]:
        """No shard takes an item of an input that is not among them, so all calls wait for the whole of it."""
        used_names = self._compilation.used_names
        if id(workflow) not in used_names:
            used_names[id(workflow)] = set(_list_names_outside_lengths(workflow))
        return used_names[id(workflow)]

    def _add_array_prerequisites(self, context: Context, expression: Expr.Base, term: Term, level: int) -> Context:
        """For an array whose items may each go to a shard whose nesting level is above `level`."""
        prerequisites = find_prerequisites(expression, self)
        is_array = isinstance(expression.type, Type.Array)
        if not prerequisites or not is_array or not isinstance(strip_coercions(term), Constant | ArrayTerm | Gathered):
            return _add_prerequisites(context, prerequisites)
        arrays = tuple((level, prerequisite) for prerequisite in prerequisites)
        context = context._replace(array_prerequisites=context.array_prerequisites + arrays)
        context = _raise_item_level(context, min(level, _get_item_level(prerequisites)))
        return _add_prerequisites(context, find_prerequisites(expression, self, is_itemwise=True))

    def _make_task_context(self, name: str) -> Context:
        return Context(f"{self._context.qualified_name}.{name}", self._context.shard_suffix, self._context.gates)

    def _add_section_split(self, section: Any, term: Term, indexes: set[int], max_length: int | None = None) -> Split:
        prerequisites = find_prerequisites(section.expr, self)
        split = self._add_split(_name_section(section), section, term, indexes, max_length)
        split.context = _add_prerequisites(split.context, prerequisites)
        return split

    def _add_split(self, name: str, node: Any, term: Term, indexes: set[int], max_length: int | None = None) -> Split:
        context = self._make_task_context(name)
        array = strip_coercions(term)
        array_output = array.file_output if isinstance(array, CallOutput) and not array.output_name.isdigit() else None
        self._compilation.plan.splits.append(split := Split(context, node, term, indexes, max_length, array_output))
        return split

    def _make_child(
        self, section: Tree.WorkflowSection, context: Context, shard_suffix: str, gates: tuple[Gate, ...]
    ) -> _Scope:
        context = context._replace(shard_suffix=context.shard_suffix + shard_suffix, gates=context.gates + gates)
        return _Scope(self._compilation, context, section, self._inputs, self)

    def _expand_conditional(self, section: Tree.Conditional) -> list[_Scope]:
        term = self._folder.coerce_term(self._folder.fold_expression(section.expr), Type.Boolean(), section.expr)
        if isinstance(term, Constant):
            context = _add_prerequisites(self._context, find_prerequisites(section.expr, self))
            return [self._make_child(section, context, "", ())] if term.value.value else []
        split = self._add_section_split(section, term, {0})
        context = _raise_item_level(self._context, split.context.item_level)
        return [self._make_child(section, context, "", (Gate(split.context.task_name, 0),))]

    def _expand_scatter(self, section: Tree.Scatter) -> list[_Scope]:
        term = self._folder.fold_expression(section.expr)
        if isinstance(term, Constant) and not isinstance(term.value, Value.Array):
            term = self._folder.report_failure(section, f"cannot scatter over value={term.value}")
        known_array = get_possible_items(term)
        array = known_array or self._split_scatter(section, term)
        context = self._context._replace(shard_count=self._context.shard_count * len(array.items))
        level, array_level = count_shard_levels(context.shard_suffix), count_expression_levels(section.expr, self)
        if known_array:
            context = self._add_array_prerequisites(context, section.expr, term, level)
        else:
            context = _raise_item_level(context, _get_item_level(find_prerequisites(section.expr, self)))
        children = []
        for index, (gates, item) in enumerate(array.items):
            children.append(child := self._make_child(section, context, f"/shard-{index}", gates))
            child._terms[section.variable], child._is_prefix = item, array.is_prefix
            if known_array and any(count_shard_levels(gate.task_name) > array_level for gate in gates):
                child._context = _raise_item_level(child._context, level + 1)
            if known_array and not isinstance(item, Constant):
                child._variable_item_level = level + 1 if self._reads_shard(item, array_level) else 0
                # A call that does not name the variable takes no item, so this does not raise the item_level.
                own_item = child.find_name_prerequisites(section.variable, False)
                child._context = child._context._replace(prerequisites=context.prerequisites + own_item)
        return children

    def _split_scatter(self, section: Tree.Scatter, term: Term) -> Gathered:
        indexes = range(self._compilation.max_scatter)
        if (shard_count := self._context.shard_count * len(indexes)) > _MAX_TASK_COUNT:
            raise make_error(
                section,
                f"with --max-scatter={len(indexes)}, this scatter and those around it have shard_count={shard_count}, "
                f"and a job has at most {_MAX_TASK_COUNT} tasks",
            )
        split = self._add_section_split(section, term, set(indexes), len(indexes))
        items = [_make_item(split, index, section.expr.type) for index in indexes]
        if isinstance(inner_term := strip_coercions(term), Deferred) and is_function_call(
            inner_term.expression, "range"
        ):
            # A known index lets each shard select its own item of an array.
            items = [Guarded(item.gates, Constant(Value.Int(index))) for index, item in enumerate(items)]
        return Gathered(items, is_prefix=True)

    def add_call(self, node: Tree.Call | Tree.Task) -> None:
        """For the scope of a task. Its declarations are folded only for `runtime` and to find files."""
        task: Tree.Task = self._node
        arguments = {}
        for declaration in list_members(task):
            argument = self._inputs.get(declaration.name)
            if argument is None or (_is_none(argument) and declaration.expr and not declaration.type.optional):
                if _is_literal_input_file(declaration, task):
                    arguments[declaration.name] = self.resolve_name(declaration.name)
            elif isinstance(argument, CallOutput) and not get_imported_version(node):
                arguments[declaration.name] = argument  # The runner coerces it, and it names no source file.
            else:
                # The runner replaces None with the default.
                may_take_default = declaration.expr and not isinstance(argument, Constant)
                wdl_type = declaration.type.copy(optional=True) if may_take_default else declaration.type
                arguments[declaration.name] = self._folder.coerce_term(argument, wdl_type, node)
        overrides = {
            name.removeprefix(RUNTIME_PREFIX): term
            for name, term in self._inputs.items()
            if name.startswith(RUNTIME_PREFIX)
        }
        requirements = self._compute_requirements(overrides)
        plan, has_image = self._compilation.plan, requirements.image is not None
        declared_files = find_declared_files(plan, task, arguments, self._folder, has_image)
        plan.calls.append(Call(self._context, node, task, arguments, overrides, requirements, declared_files))

    def _compute_requirements(self, overrides: dict[str, Term]) -> Requirements:
        """Those that have needed no declaration are the same for all calls of the task."""
        compilation, task = self._compilation, self._node
        if not overrides and id(task) in compilation.fixed_requirements:
            return compilation.fixed_requirements[id(task)]
        requirements = compute_requirements(task, overrides, self._folder.fold_expression, compilation.uses_containers)
        if not overrides and not self._terms and not requirements.failures:
            compilation.fixed_requirements[id(task)] = requirements
        return requirements


def _get_item_level(prerequisites: Prerequisites) -> int:
    return max((prerequisite.item_level for prerequisite in prerequisites), default=0)


def _raise_item_level(context: Context, item_level: int) -> Context:
    return context._replace(item_level=item_level) if item_level > context.item_level else context


def _add_prerequisites(context: Context, prerequisites: Prerequisites) -> Context:
    if not prerequisites:
        return context
    item_level = max(context.item_level, _get_item_level(prerequisites))
    return context._replace(prerequisites=context.prerequisites + prerequisites, item_level=item_level)


def _list_names_outside_lengths(node: Any) -> Iterator[str]:
    if isinstance(node, Expr.Ident):
        yield node.name
    elif not is_function_call(node, "length"):
        for child in node.children:
            yield from _list_names_outside_lengths(child)


def _is_none(term: Term) -> bool:
    return isinstance(term, Constant) and term.value.value is None


def _is_literal_input_file(declaration: Tree.Decl, task: Tree.Task) -> bool:
    """A literal default of a File input names a file of the submitter, which must be uploaded."""
    is_literal = declaration.expr is not None and not list_identifiers(declaration.expr)
    return is_literal and contains_files(declaration.type) and any(declaration is other for other in task.inputs or [])


def _make_item(split: Split, index: int, array_type: Type.Base) -> Guarded:
    name = split.context.task_name
    is_optional = not isinstance(array_type, Type.Array) or array_type.item_type.optional
    file_output = split.get_file_output(index) if contains_files(array_type) else None
    return Guarded((Gate(name, index),), CallOutput(name, str(index), file_output, is_optional))


def _make_call_output(task_name: str, task: Tree.Task, output_name: str) -> CallOutput:
    if output_name == COMPLETION_OUTPUT:
        return CallOutput(task_name, output_name, file_output=None, is_optional=False)
    wdl_type = next(output.type for output in task.outputs if output.name == output_name)
    file_output = f"{task_name}/{output_name}" if contains_files(wdl_type) else None
    return CallOutput(task_name, output_name, file_output, wdl_type.optional)


def compile_target(
    target: Tree.Workflow | Tree.Task,
    input_values: dict[str, Value.Base],
    files: SourceFiles,
    *,
    max_scatter: int,
    uses_containers: bool,
) -> Plan:
    """Raises WorkflowError for whatever cannot run."""
    plan = Plan(target.name, target.effective_wdl_version, files, Library(files))
    select_float_format(plan.wdl_version)
    compilation = _Compilation(plan, max_scatter, uses_containers)
    inputs: dict[str, Term] = {name: Constant(value) for name, value in input_values.items()}
    scope = _Scope(compilation, Context(target.name), target, inputs, None)
    outputs: dict[str, Term] = {}
    if isinstance(target, Tree.Task):
        scope.add_call(target)
        outputs = {output.name: _make_call_output(target.name, target, output.name) for output in target.outputs}
    else:
        scope.compile_body()
        if target.outputs is not None:
            outputs = {output.name: scope.resolve_output(output.name) for output in target.outputs}
        elif plan.wdl_version == "1.0":
            outputs = {binding.name: scope.resolve_name(binding.name) for binding in target.effective_outputs}
    plan.outputs = {f"{target.name}.{name}": term for name, term in outputs.items()}
    return plan
