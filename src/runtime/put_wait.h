// Keeps `handoff put` from storing a file that is still being written. See journal/background-processes.md.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace handoff::worker {

// Returns once no background process of the caller's attempt has a regular file at or below `path` open for writing,
// or may be about to open it. A file that an ancestor of the caller has open counts only as the stdout of such a
// process. The error at the timeout names the process. `background_timeout_ms` is that of the TaskSpec.
absl::Status wait_for_writers(const std::filesystem::path& path, uint64_t background_timeout_ms);

}  // namespace handoff::worker
