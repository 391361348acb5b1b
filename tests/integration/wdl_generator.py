"""Generates WDL workflows, each with a reference evaluation that shares no code with handoff-wdl or miniwdl.

Every file holds one number, and the reference represents a File by that. A list of paths is represented by their sum.
"""

import itertools
import random
from collections.abc import Callable
from typing import NamedTuple

TASKS = r"""
task emit {
  input { String log  String name  Int number  String bundle = "data"  File offset = bundle + "/0.txt" }
  command <<<
    echo start ~{name} >> ~{log}
    echo $((~{number} + $(cat ~{offset}))) > ~{number}.sorted.txt
    for ((i = 0; i < ~{number} % 3; i++)); do mkdir $i; echo $((i + ~{number})) > $i/part.txt; done
    echo end ~{name} >> ~{log}
  >>>
  output {
    Int out = read_int(file)
    Array[Int] items = range(number % 3)
    File file = "~{number}.sorted.txt"
    Array[File] parts = glob("{0,1}/*.txt")
  }
}
task add {
  input { String log  String name  Array[File] files  File list }
  command <<<
    echo start ~{name} >> ~{log}
    sum=0
    for path in ~{sep(" ", files)} $(cat ~{list} || echo missing); do sum=$((sum + $(cat $path))) || exit; done
    echo $sum; echo end ~{name} >> ~{log}
  >>>
  output { Int out = read_int(stdout()) }
}
"""
# The first is the offset of `emit`.
SOURCE_NUMBERS = [0, 5, 7]


class EvaluationError(Exception):
    pass


class Expression(NamedTuple):
    """`call_names` has the calls outside of the current sections whose shards must all have ended."""

    text: str
    evaluate: Callable
    call_names: frozenset = frozenset()


def combine_expressions(template, function, *operands):
    return Expression(
        template.format(*(operand.text for operand in operands)),
        lambda values: function(*(operand.evaluate(values) for operand in operands)),
        frozenset().union(*(operand.call_names for operand in operands)),
    )


def get_item(items, index):
    if index >= len(items):
        raise EvaluationError
    return items[index]


def check_nonempty(items):
    get_item(items, 0)
    return items


def select_defined(items):
    return [item for item in items if item is not None]


def format_type(type_name):
    return type_name.replace("List", "File")


class WorkflowGenerator:
    """`orderings` has pairs of calls, of which the first must have ended before the second starts."""

    def __init__(self, seed, log_path):
        self._random, self._log_path, self._counter = random.Random(seed), log_path, itertools.count()
        self.orderings, self.max_width = set(), 1
        lines, self._run_body, variables = self._make_body({}, depth=0, statement_count=9)
        self.output_types = {name.replace(".", "_") + "_": (name, variables[name][0]) for name in variables}
        outputs = [f"{format_type(kind)} {output} = {name}" for output, (name, kind) in self.output_types.items()]
        self.text = "\n".join(["version 1.1", TASKS, "workflow main {", *lines, "output {", *outputs, "}", "}"])

    def compute_outputs(self):
        """Raises EvaluationError if the workflow must fail."""
        self._run_body(values := {})
        return {f"main.{output}": values[name] for output, (name, _) in self.output_types.items()}

    def _make_expression(self, type_name, variables, depth=2):
        def make_operand(operand_type):
            return self._make_expression(operand_type, variables, depth - 1)

        def choose_variable(variable_type):
            names = [name for name, (kind, _) in variables.items() if kind == variable_type]
            name = self._random.choice(names[-3:]) if names else None
            return name and Expression(name, lambda values: values[name], variables[name][1])

        item_type = type_name.removeprefix("Array[").removesuffix("]")
        rules = [
            (type_name, "{}", lambda value: value),
            (f"{type_name}?", "select_first([{}, {}])", lambda *items: select_defined(items)[0]),
            (f"Array[{type_name}]", "flatten([{}, [{}]])[0]", lambda items, item: [*items, item][0]),
            (f"Array[{item_type}?]", "select_all({})", select_defined) if item_type != type_name else None,
            (f"Array[{type_name}]", "flatten({})", lambda rows: sum(rows, [])) if item_type != type_name else None,
            *((f"Array[{kind}]", "length({})", len) for kind in ("Int", "File", "Int?") if type_name == "Int"),
            ("Array[Int]", "{}[0]", lambda items: get_item(items, 0)) if type_name == "Int" and depth == 2 else None,
        ]
        candidates = [(variable, *rule[1:]) for rule in rules if rule and (variable := choose_variable(rule[0]))]
        candidates = [candidate for candidate in candidates if depth > 0 or candidate[1].count("{}") == 1]
        if candidates and (depth <= 0 or self._random.random() < 0.65):
            variable, template, function = self._random.choice(candidates)
            further_operands = [make_operand(type_name)] if template.count("{}") == 2 else []
            return combine_expressions(template, function, variable, *further_operands)
        if depth > 0 and self._random.random() < 0.2:
            condition, first, second = map(make_operand, ("Int", type_name, type_name))
            expression = combine_expressions("(if {} % 2 == 0 then {} else {})", None, condition, first, second)
            return expression._replace(
                evaluate=lambda values: (second if condition.evaluate(values) % 2 else first).evaluate(values)
            )
        if item_type != type_name:
            if type_name == "Array[Int]" and self._random.random() < 0.5:
                return combine_expressions("range({} % 3)", lambda count: [*range(count % 3)], make_operand("Int"))
            return combine_expressions("[{}, {}]", lambda *items: [*items], *map(make_operand, [item_type] * 2))
        if type_name == "List":
            return combine_expressions("write_lines({})", sum, make_operand("Array[File]"))
        if type_name == "File":
            index = self._random.randrange(len(SOURCE_NUMBERS))
            return Expression(f"source_{index}", lambda values: SOURCE_NUMBERS[index])
        if depth > 0:
            return combine_expressions("({} + {})", lambda left, right: left + right, *map(make_operand, ["Int"] * 2))
        number = self._random.randrange(4)
        return Expression(str(number), lambda values: number)

    def _make_declaration(self, name, variables):
        type_name = self._random.choice(["Int", "File", "List", "Array[Int]", "Array[File]", "Array[List]"])
        expression = self._make_expression(type_name, variables)
        quantifier = "+" if type_name.startswith("Array") and self._random.random() < 0.2 else ""
        if quantifier:
            expression = combine_expressions("{}", check_nonempty, expression)
        line = f"{format_type(type_name)}{quantifier} {name} = {expression.text}"
        return [line], lambda values: {name: expression.evaluate(values)}, {name: (type_name, expression.call_names)}

    def _make_call(self, name, variables):
        if self._random.random() < 0.6:
            task, output_types = "emit", {"out": "Int", "items": "Array[Int]", "file": "File", "parts": "Array[File]"}
            input_types = {"number": "Int"}

            def run_task(number):
                return number, [*range(number % 3)], number, [number + index for index in range(number % 3)]
        else:
            task, output_types, input_types = "add", {"out": "Int"}, {"files": "Array[File]", "list": "List"}

            def run_task(files, list_sum):
                return [sum(files) + list_sum]

        inputs = [self._make_expression(kind, variables) for kind in input_types.values()]
        outputs = combine_expressions(", ".join(f"{key} = {{}}" for key in input_types), run_task, *inputs)
        self.orderings.update((earlier_name, name) for earlier_name in outputs.call_names)
        names = [f"{name}.{output}" for output in output_types]
        line = f'call {task} as {name} {{ input: log = "{self._log_path}", name = "{name}", {outputs.text} }}'
        new_variables = {f"{name}.{output}": (kind, frozenset([name])) for output, kind in output_types.items()}
        return [line], lambda values: dict(zip(names, outputs.evaluate(values), strict=True)), new_variables

    def _make_conditional(self, variables, depth):
        number = self._make_expression("Int", variables)
        lines, run_body, inner_variables = self._make_body(variables, depth + 1, self._random.randint(1, 2))

        def run_section(values):
            if number.evaluate(values) % 3 == 0:
                return dict.fromkeys(inner_variables)
            run_body(inner_values := dict(values))
            return {name: inner_values[name] for name in inner_variables}

        new_variables = {name: (kind.rstrip("?") + "?", names) for name, (kind, names) in inner_variables.items()}
        return [f"if ({number.text} % 3 != 0) {{", *lines, "}"], run_section, new_variables

    def _make_scatter(self, name, variables, depth):
        item_type = self._random.choice(["Int", "File", "List"])
        array = self._make_expression(f"Array[{item_type}]", variables)
        shard_variables = variables | {name: (item_type, frozenset())}
        lines, run_body, inner_variables = self._make_body(shard_variables, depth + 1, self._random.randint(1, 3))

        def run_section(values):
            shards = [values | {name: item} for item in array.evaluate(values)]
            self.max_width = max(self.max_width, len(shards))
            for shard_values in shards:
                run_body(shard_values)
            return {inner_name: [shard_values[inner_name] for shard_values in shards] for inner_name in inner_variables}

        new_variables = {
            inner_name: (f"Array[{kind}]", names if "." in inner_name else frozenset())
            for inner_name, (kind, names) in inner_variables.items()
        }
        return [f"scatter ({name} in {array.text}) {{", *lines, "}"], run_section, new_variables

    def _make_body(self, outer_variables, depth, statement_count):
        """Returns the lines, a function that adds their values to a dict, and the variables that they define."""
        lines = [f'File source_{index} = "data/{index}.txt"' for index in range(len(SOURCE_NUMBERS)) if depth == 0]
        functions, variables = [], {}
        for _ in range(statement_count):
            # Within a section, a call of that section is only the current shard's, which the log does not tell.
            own_variables = {name: (kind, frozenset() if depth else names) for name, (kind, names) in variables.items()}
            name, visible_variables = f"v{next(self._counter)}", outer_variables | own_variables
            choice = self._random.random() * (1 if depth < 2 else 0.6)
            if choice < 0.35:
                statement = self._make_call(name, visible_variables)
            elif choice < 0.6:
                statement = self._make_declaration(name, visible_variables)
            elif choice < 0.85:
                statement = self._make_scatter(name, visible_variables, depth)
            else:
                statement = self._make_conditional(visible_variables, depth)
            lines += statement[0]
            functions.append(statement[1])
            variables |= statement[2]

        def run_body(values):
            for function in functions:
                values.update(function(values))

        return lines, run_body, variables
