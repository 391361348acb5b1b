#include "job/input_scope.h"

#include <algorithm>

namespace handoff {

InputScope find_input_scope(const ExpandedArray& consumer, const AxisList& target_axes,
                            const std::vector<Binding>& bindings, const AxisSpace& space) {
  AxisList bound_axes;
  AxisList bound_targets;  // As in [sample=S1].
  AxisList join_columns;   // As in [family={family}], where the producer has no such axis.
  for (const Binding& binding : bindings) {
    bound_axes.push_back(binding.axis);
    if (contains_axis(target_axes, binding.axis)) {
      bound_targets.push_back(binding.axis);
    } else if (!binding.value.get_axes().empty()) {
      join_columns.push_back(binding.axis);
    }
  }
  const auto is_replaced = [&](AxisId axis) {
    return contains_axis(bound_axes, axis) || !space.select_related(join_columns, {axis}).empty();
  };
  // Whether the bindings name the producer outright, as [sample=S1] does and [lane=L1] does not in a task over
  // families: no axis of the table is left to gather, or the bound axes determine `column` and the gathered ones do
  // not.
  const auto is_redundant = [&](AxisId column) {
    const AxisList names = space.select_related(bound_targets, {column});
    if (names.empty()) return false;
    AxisList gathered_axes = space.select_related(target_axes, {column});
    std::erase_if(gathered_axes,
                  [&](AxisId axis) { return contains_axis(names, axis) || contains_axis(consumer.axes, axis); });
    return gathered_axes.empty() ||
           (Selection(space, names, {column}).is_unique() && !Selection(space, gathered_axes, {column}).is_unique());
  };
  InputScope scope{consumer.axes, consumer.filter};
  std::erase_if(scope.matched_axes, [&](AxisId axis) {
    return is_replaced(axis) || (!contains_axis(target_axes, axis) && is_redundant(axis));
  });
  // The conditions describe the consumer's own rows, so they do not apply where the bindings select others.
  AxisList unmatched_axes = consumer.axes;
  std::erase_if(unmatched_axes, [&](AxisId axis) { return contains_axis(scope.matched_axes, axis); });
  std::erase_if(scope.filter, [&](const RowCondition& condition) {
    return is_replaced(condition.axis) || !space.select_related(unmatched_axes, {condition.axis}).empty() ||
           is_redundant(condition.axis);
  });
  return scope;
}

}  // namespace handoff
