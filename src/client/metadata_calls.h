// On a network file system, each call for a file's metadata takes a round trip, so those of different files overlap.
#pragma once

#include "storage/parallel_calls.h"

namespace handoff {

// A thread gets at least four files, because its start takes as long as a few calls on a local disk.
inline size_t count_metadata_threads(size_t file_count) { return std::min<size_t>(file_count / 4 + 1, 32); }

// Calls function(index) for each index below `file_count`. After an error, it starts no further call.
inline absl::Status run_metadata_calls(size_t file_count, absl::FunctionRef<absl::Status(size_t index)> function) {
  return run_until_error(file_count, count_metadata_threads(file_count), function);
}

}  // namespace handoff
