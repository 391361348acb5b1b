// Matches the inputs of a TOML array with the outputs of other arrays.
#pragma once

#include <string_view>
#include <vector>

#include "job/names.h"
#include "job/task_array.h"

namespace handoff {

// The entries of [files] or of [external].
struct FileSection {
  std::string_view name;
  std::vector<ExpandedArray> entries;
  absl::flat_hash_map<std::string_view, const ExpandedArray*> entries_by_name;
};

struct ExpandedArrays {
  std::vector<ExpandedArray> tasks;
  absl::flat_hash_map<std::string_view, const ExpandedArray*> tasks_by_name;
  FileSection files{kFilesName};
  FileSection external{kExternalName};

  // Returns the section that `producer` names in an input, or null if that is an array.
  const FileSection* find_section(std::string_view producer) const {
    if (producer == kFilesName) return &files;
    return producer == kExternalName && !tasks_by_name.contains(producer) ? &external : nullptr;
  }
};

// Adds the inputs of every task of `consumer`, and appends to keys->warnings. Throws JobError.
void add_array_inputs(const ExpandedArray& consumer, TaskKeys* keys, const ExpandedArrays& arrays,
                      const AxisSpace& space, GraphBuilder* builder);

}  // namespace handoff
