// Moves waiting tasks from backlogged workers to idle ones, when the transfers cost less than the wait.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Limits its own frequency, so it can be called on every turn.
void steal_tasks(State& state);

}  // namespace handoff
