// Finds the results directories that can reach the same files, through nesting or symbolic links.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace handoff {

// All paths are absolute, and none of their directories is a symbolic link.
struct ResultLocations {
  std::filesystem::path directory;
  std::vector<std::string> result_paths;
  absl::flat_hash_set<std::string> existing_directories;  // Those that contain a result path, at any depth.
  std::set<std::string> link_targets;                     // Of the symbolic links between `directory` and its results.
};

// `result_paths` are relative to `directory`, and need not exist.
absl::StatusOr<ResultLocations> locate_results(const std::filesystem::path& directory,
                                               const std::vector<std::string>& result_paths);

// Records in each link target that `locations.directory` leads there.
absl::Status record_links(const ResultLocations& locations);

// Returns the other results directories of this user that contain one of `locations`, or have recorded a link to a
// directory that does.
absl::StatusOr<std::set<std::string>> list_overlapping_directories(const ResultLocations& locations);

}  // namespace handoff
