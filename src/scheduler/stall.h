// The last resort when full disks stop all progress: place a task anywhere, move replicas, or fail the job.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Does nothing while any attempt, transfer or partitioning is in progress.
void resolve_stall(State& state);
// The part of resolve_stall that is cheap enough for every turn: starts a task that fits, or claims a part.
void advance_stalled_jobs(State& state);

}  // namespace handoff
