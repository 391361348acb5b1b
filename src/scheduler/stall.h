// The last resort when full disks stop all progress: place a task anywhere, move replicas, or fail the job.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Does nothing while any attempt, transfer or partitioning is in progress.
void resolve_stall(State& state);

}  // namespace handoff
