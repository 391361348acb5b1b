// Selects the failures that the dashboard shows for a job.
#pragma once

#include <vector>

#include "protocol/client.pb.h"
#include "scheduler/core/job.h"

namespace handoff {

// Returns the last failed attempts of a few tasks that have failed or wait for their retry_delay, grouped by array.
// Each array gets one entry before any gets a second.
std::vector<pb::TaskFailure> select_failures(const Job& job);

}  // namespace handoff
