#include "job/input_scope.h"

#include <algorithm>

#include "job/sample_sheet.h"

namespace handoff {
namespace {

AxisList subtract_axes(AxisList axes, const AxisList& removed_axes) {
  std::erase_if(axes, [&](AxisId axis) { return contains_axis(removed_axes, axis); });
  return axes;
}

// Returns `input` in quotes, with COLUMN=get_value(axis, COLUMN) added to its brackets for each of `axes`.
template <typename GetValue>
std::string format_explicit_input(std::string_view input, const AxisList& axes, const AxisSpace& space,
                                  const GetValue& get_value) {
  std::string text(input);
  for (const AxisId axis : axes) {
    const std::string name = normalize_axis_name(space.get_name(axis));
    text.insert(text.find("]/"), fmt::format(",{}={}", name, get_value(axis, name)));
  }
  return quote_text(text);
}

[[noreturn]] void reject_ambiguous_input(std::string_view input, const AxisList& axes, const RowFilter& filter,
                                         const AxisSpace& space) {
  // A placeholder matches no empty cell.
  const auto get_own_value = [&](AxisId axis, const std::string& name) {
    return std::ranges::count(filter, RowCondition{axis, kEmptyString}) > 0 ? "" : "{" + name + "}";
  };
  reject_job(
      "input {} is ambiguous; write {} to read any such row or {} to read only the task's own, or add "
      "COLUMN={{COLUMN}} for a column that the related rows share, such as a patient or a family",
      quote_text(input), format_wildcard_input(input, axes, space),
      format_explicit_input(input, axes, space, get_own_value));
}

// Applies the brackets to the part of `scope` that lies in the table of `table_axis`.
void apply_brackets(AxisId table_axis, const InputElement& element, const AxisList& target_axes,
                    const Brackets& brackets, const AxisSpace& space, InputScope* scope) {
  const AxisList task_axes = space.select_related(scope->matched_axes, {table_axis});
  const AxisList producer_axes = space.select_related(target_axes, {table_axis});
  const AxisList named_axes = space.select_related(brackets.named_axes, {table_axis});
  AxisList unbound_axes = producer_axes;
  size_t literal_count = 0;
  bool has_join_column = false;  // As in [family={family}], where the producer has no such axis.
  for (const auto& [axis, value] : brackets.bindings) {
    if (!space.are_related(axis, table_axis)) continue;
    std::erase(unbound_axes, axis);
    literal_count += value.get_axes().empty();
    // A placeholder from another table or from [axes] says as little about the task's rows as a fixed value.
    has_join_column |= !space.select_related(value.get_axes(), {axis}).empty() && !contains_axis(producer_axes, axis);
  }
  const bool identifies_producers = unbound_axes.empty() || has_join_column;
  const AxisList unnamed_axes = identifies_producers ? AxisList() : subtract_axes(task_axes, named_axes);
  scope->matched_axes = subtract_axes(scope->matched_axes, subtract_axes(task_axes, unnamed_axes));

  // The conditions describe the consumer's own rows, so they do not apply where the brackets select others.
  const bool selects_other_rows = identifies_producers || unnamed_axes != task_axes;
  std::erase_if(scope->filter, [&](const RowCondition& condition) {
    return space.are_related(condition.axis, table_axis) &&
           (selects_other_rows || contains_axis(named_axes, condition.axis));
  });
  AxisList implicit_axes = unnamed_axes;
  for (const RowCondition& condition : scope->filter)
    implicit_axes = concatenate_axes(implicit_axes, space.select_related({condition.axis}, {table_axis}));

  // If a literal was meant to select other rows, a required input matches nothing, which is an error. An optional input
  // or a placeholder would give a wrong result instead.
  const bool has_ambiguous_axis = !unnamed_axes.empty() && (element.is_optional || literal_count < named_axes.size());
  // With where = "role=child", align[lane=L1] suggests the children only, and align[sample=A] that sample in any role.
  const bool has_ambiguous_condition =
      implicit_axes != unnamed_axes && unbound_axes != producer_axes && !subtract_axes(unbound_axes, task_axes).empty();
  if (has_ambiguous_axis || has_ambiguous_condition)
    reject_ambiguous_input(element.text, implicit_axes, scope->filter, space);
  scope->implicit_axes = concatenate_axes(scope->implicit_axes, implicit_axes);
}

}  // namespace

InputScope find_input_scope(const ExpandedArray& consumer, const InputElement& element, const AxisList& target_axes,
                            const Brackets& brackets, const AxisSpace& space) {
  InputScope scope{consumer.axes, consumer.filter};
  for (const AxisId axis : brackets.named_axes) {
    if (space.select_related(brackets.named_axes, {axis})[0] == axis)
      apply_brackets(axis, element, target_axes, brackets, space, &scope);
  }
  return scope;
}

std::string format_wildcard_input(std::string_view input, const AxisList& axes, const AxisSpace& space) {
  return format_explicit_input(input, axes, space, [](AxisId, const std::string&) { return "*"; });
}

}  // namespace handoff
