// Keeps `handoff put` from storing a file that is still being written. See journal/background-processes.md.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace handoff::worker {

// Returns once no background process of the caller's attempt has a regular file at or below `path` open for writing,
// or may be about to open it. Files that an ancestor of the caller has open are exempt. If a file is still open at the
// timeout, the error names the process.
absl::Status wait_for_writers(const std::filesystem::path& path);

}  // namespace handoff::worker
