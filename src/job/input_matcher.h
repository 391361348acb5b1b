// Matches the inputs of a TOML array with the outputs of other arrays.
#pragma once

#include <string_view>
#include <vector>

#include "job/task_array.h"

namespace handoff {

struct ExpandedArrays {
  std::vector<ExpandedArray> tasks;
  std::vector<ExpandedArray> files;
  absl::flat_hash_map<std::string_view, const ExpandedArray*> tasks_by_name;
  absl::flat_hash_map<std::string_view, const ExpandedArray*> files_by_name;
};

// Adds the inputs of every task of `consumer`, and appends to keys->warnings. Throws JobError.
void add_array_inputs(const ExpandedArray& consumer, TaskKeys* keys, const ExpandedArrays& arrays,
                      const AxisSpace& space, GraphBuilder* builder);

}  // namespace handoff
