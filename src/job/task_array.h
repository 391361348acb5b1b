// Expands the arrays of a TOML job into tasks. Everything here throws JobError.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "job/axis_space.h"
#include "job/graph_builder.h"
#include "job/name_pattern.h"

namespace handoff {

// The consecutive tasks of one [tasks.NAME] table or of one [files] entry.
struct ExpandedArray {
  std::string_view name;
  AxisList axes;
  RowFilter filter;      // From `where`.
  AxisList output_axes;  // The placeholders of the outputs.
  std::vector<NamePattern> output_patterns;
  TaskIndex first_task = 0;
  uint32_t task_count = 0;
  TupleMap<TaskIndex> tasks;  // By the values of `axes`.
};

// Appends to keys->warnings.
ExpandedArray expand_task_array(std::string_view name, TaskKeys* keys, const AxisSpace& space, GraphBuilder* builder);

// One file for each combination of the placeholders in `path` in which none is empty.
ExpandedArray expand_file_array(std::string_view name, std::string_view path, uint32_t output_list,
                                const std::string& location, const AxisSpace& space, GraphBuilder* builder);

// Rejects a row that spells `value` of `axis` differently, as "Tumor" or "1.0" for "tumor" or "1", and so would not
// match it.
void check_value_spelling(AxisId axis, std::string_view value, const AxisSpace& space, const GraphData& data);

}  // namespace handoff
