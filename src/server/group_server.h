#pragma once

#include "net/access_file.h"
#include "server/server.h"

namespace handoff {

// Like run_scheduler, for a member of a group. Restores and runs a scheduler for each term in which it leads.
// Requires the lock on the state directory.
absl::Status run_group_member(const ServerOptions& options, const Access& access);

}  // namespace handoff
