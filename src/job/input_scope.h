// Decides which values of a consumer select its producers. docs/sample-sheets.md states the rules for users.
#pragma once

#include <vector>

#include "job/task_array.h"

namespace handoff {

struct Binding {
  AxisId axis;
  NamePattern value;
};

// A producer is an input if one row of each of its tables has the values of the bindings and of `matched_axes`, and
// meets `filter`.
struct InputScope {
  AxisList matched_axes;  // A subset of the consumer's axes.
  RowFilter filter;       // A subset of the consumer's conditions.
};

// `target_axes` are the producer's axes and the placeholders of its output name.
InputScope find_input_scope(const ExpandedArray& consumer, const AxisList& target_axes,
                            const std::vector<Binding>& bindings, const AxisSpace& space);

}  // namespace handoff
