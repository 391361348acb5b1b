// A job is stalled while it has no attempt or transfer. The core then starts the next task of its serial order by
// itself, and moves objects to make space for it, so that liveness does not depend on the policy. If that fails too,
// shortage.h decides.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Call at the end of every turn, after the policy.
void resolve_stall(State& state);

}  // namespace handoff
