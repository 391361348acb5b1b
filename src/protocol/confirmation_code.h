// The value of --confirm-journal for a journal that a worker has marked as outdated.
#pragma once

#include <string>

#include "protocol/journal.pb.h"

namespace handoff {

// Differs for each mark, so that an option that stays in a service's file confirms no other copy.
std::string compute_confirmation_code(const pb::ClusterRecord& cluster);

}  // namespace handoff
