// The files that relate a state directory to the generations of a group. A missing file is the number 0.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/status.h"
#include "protocol/group.pb.h"

namespace handoff {

// Of a JournalVersion. Bounds the size of a MemberStatus. A journal that has missed more generations is kept when it is
// replaced.
inline constexpr int kMaxAncestorCount = 16;

// Of a file inside the journal's directory, so that both are replaced together.
bool is_generation_file_name(std::string_view name);

// Whether one of the two journals is a prefix of the other.
bool is_same_generation(const pb::JournalVersion& version, const pb::JournalVersion& other);

// Returns the version without its position.
absl::StatusOr<pb::JournalVersion> load_journal_generations(const std::filesystem::path& journal_directory);
// `version` has no position.
absl::Status store_journal_generation(const std::filesystem::path& journal_directory,
                                      const pb::JournalVersion& version);

absl::StatusOr<uint64_t> load_reserved_generation(const std::filesystem::path& state_directory);
// The file marks the directory as a member's, even with the number 0.
absl::Status store_reserved_generation(const std::filesystem::path& state_directory, uint64_t number);

// Whether a member of a group has written the journal in `state_directory`, or has yet to fetch it. A single scheduler
// must not start there.
absl::Status check_journal_has_no_group(const std::filesystem::path& state_directory);
// For a single scheduler, before it appends to the journal that ends at `position`. If the directory was a member's,
// sets JournalVersion.ended_generation, and stores how many records the journal shares with the group.
absl::Status record_end_of_group(const std::filesystem::path& state_directory, uint64_t position);

}  // namespace handoff
