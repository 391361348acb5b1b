// Evens out the transfers that the homes imply. Stealing cannot: once a worker is idle, the inputs of the others' tasks
// have been prefetched.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Moves pending tasks away from the workers that would finish last. Linear in the job. Returns the seconds that the
// last worker needs.
double balance_homes(PolicyState& state, JobState& job);

}  // namespace handoff::policy
