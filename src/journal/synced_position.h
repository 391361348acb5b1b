// The file `synced-position` of a journal. It is separate from the segments, so that damage which removes the last
// records does not remove the evidence that they were acknowledged.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace handoff {

inline constexpr std::string_view kSyncedPositionFileName = "synced-position";

// Returns 0 if the file is missing, as in a journal of release 0.4.0.
absl::StatusOr<uint64_t> load_synced_position(const std::filesystem::path& journal_directory);

// Stores `position` durably, and returns the file for store_synced_position.
absl::StatusOr<FileDescriptor> open_synced_position(const std::filesystem::path& journal_directory, uint64_t position);

// Overwrites part of one sector, and syncs it. Requires that the records up to `position` are synced.
absl::Status store_synced_position(int descriptor, uint64_t position);

}  // namespace handoff
