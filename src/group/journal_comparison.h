// Which of the three members' journals a new generation continues.
#pragma once

#include <absl/status/statusor.h>

#include <array>

#include "net/access_file.h"
#include "protocol/group.pb.h"

namespace handoff {

// The highest number of a generation that the member has joined.
uint64_t get_reserved_number(const pb::MemberStatus& status);

// Returns the newest journal. Fails if another one may belong to a different history, and no second member shows which
// history is current. `statuses` is by member index.
absl::StatusOr<pb::JournalVersion> choose_base(const std::array<pb::MemberStatus, kGroupSize>& statuses);

}  // namespace handoff
