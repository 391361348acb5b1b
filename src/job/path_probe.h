// Finds the paths on hung mounts without blocking this process.
#pragma once

#include <string>
#include <vector>

namespace handoff {

inline constexpr int kPathTimeoutSeconds = 10;

// Calls stat for each of `paths`, and returns for each whether that is still pending once no call has returned for
// kPathTimeoutSeconds. The paths that sort between two blocked ones may be pending too. If no process can be
// started for the calls, none counts as pending.
std::vector<bool> find_unresponsive_paths(const std::vector<std::string>& paths);

}  // namespace handoff
