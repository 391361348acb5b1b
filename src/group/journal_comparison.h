// Which of the three members' journals a new generation continues.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "net/access_file.h"
#include "protocol/group.pb.h"

namespace handoff {

using MemberStatuses = std::array<pb::MemberStatus, kGroupSize>;  // By member index.

// The highest number of a generation that the member has joined.
uint64_t get_reserved_number(const pb::MemberStatus& status);

// Returns the journal that provably contains the other two, or else the one that the members' confirmation codes name.
// Returns nullopt if the members must wait for a code.
std::optional<pb::JournalVersion> choose_base(const MemberStatuses& statuses);

// Returns the value of --confirm-journal that names the journal of member `index`. It is valid only for these three
// journals, so an option that stays in a service's file confirms nothing else.
std::string compute_journal_code(const MemberStatuses& statuses, size_t index);

// Says why choose_base has returned nullopt, and how to confirm each journal. `command` starts the member that logs it.
std::string describe_journal_choices(const MemberStatuses& statuses, std::string_view command);

}  // namespace handoff
