// Decides which values of a consumer select its producers. docs/job-files.md states the rules for users.
#pragma once

#include <string>
#include <vector>

#include "job/task_array.h"

namespace handoff {

struct Binding {
  AxisId axis;
  NamePattern value;
};

// The brackets of an input.
struct Brackets {
  AxisList named_axes;
  std::vector<Binding> bindings;  // One for each named axis, except those with the wildcard, as in [sample=*].
};

// One element of `inputs` or `optional_inputs`.
struct InputElement {
  KeyPath key_path;
  std::string_view text;
  bool is_optional = false;
};

// A producer is an input if one row of each of its tables has the values of the bindings and of `matched_axes`, and
// meets `filter`.
struct InputScope {
  AxisList matched_axes;  // A subset of the consumer's axes.
  RowFilter filter;       // A subset of the consumer's conditions.
  // The columns that restrict the input although they are in a table with a binding and the brackets do not name them.
  AxisList implicit_axes;
};

// Depends on which columns share a table, and never on their values. `target_axes` are the producer's axes and the
// placeholders of its output name. Throws JobError if the brackets have two plausible meanings.
InputScope find_input_scope(const ExpandedArray& consumer, const InputElement& element, const AxisList& target_axes,
                            const Brackets& brackets, const AxisSpace& space);

// Returns `input` in quotes, with COLUMN=* added to its brackets for each of `axes`.
std::string format_wildcard_input(std::string_view input, const AxisList& axes, const AxisSpace& space);

}  // namespace handoff
