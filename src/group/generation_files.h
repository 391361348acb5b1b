// The files that relate a state directory to the generations of a group and to the epochs of its journal. A missing
// file is the number 0.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/status.h"
#include "protocol/group.pb.h"

namespace handoff {

// Of a file inside the journal's directory, so that both are replaced together.
bool is_generation_file_name(std::string_view name);

// Returns the version without its position. Its epoch_id is 0 if an earlier release has recorded no last epoch.
absl::StatusOr<pb::JournalVersion> load_journal_version(const std::filesystem::path& journal_directory);
// For a member. Ignores the position of `version`.
absl::Status store_journal_version(const std::filesystem::path& journal_directory, const pb::JournalVersion& version);

absl::StatusOr<uint64_t> load_reserved_generation(const std::filesystem::path& state_directory);
// The file marks the directory as a member's, even with the number 0.
absl::Status store_reserved_generation(const std::filesystem::path& state_directory, uint64_t number);

// Whether a member of a group has written the journal in `state_directory`, or has yet to fetch it. A single scheduler
// must not start there.
absl::Status check_journal_has_no_group(const std::filesystem::path& state_directory);
// Starts an epoch. A single scheduler calls it before it appends to the journal that ends at `position`.
absl::Status record_single_epoch(const std::filesystem::path& state_directory, uint64_t position);

}  // namespace handoff
