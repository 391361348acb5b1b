// Keeps each job's forecast current, for `explain` and the ETAs.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Starts the next job's forecast in the background, if that is due and no other is running.
void start_forecast(PolicyState& state);

// Sets the ETA fields of `status` and of its arrays.
void add_etas(const PolicyState& state, const JobState& job, pb::JobStatus* status);

}  // namespace handoff::policy
