// Makes many files durable at once.
#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"

namespace handoff {

// Calls fsync on each of the files and directories. Unlike syncfs, that does not write other programs' dirty pages.
absl::Status sync_paths(const std::vector<std::filesystem::path>& paths);

// Likewise, including everything below the directories. If they contain a symbolic link, it calls syncfs instead, so
// `paths` must be on one file system.
absl::Status sync_trees(std::vector<std::filesystem::path> paths);

}  // namespace handoff
