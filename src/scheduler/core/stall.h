// Liveness without the policy. While nothing runs or moves, the core itself starts the next task of the serial order,
// and moves objects to make space for it. If that fails too, shortage.h decides.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Call at the end of every turn, after the policy.
void resolve_stall(State& state);

}  // namespace handoff
