// Fills each worker's window of attempts from the ready queues.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Assigns tasks to the workers that asked for a dispatch, and to the starving ones if there is new shared work.
void dispatch_tasks(State& state);

}  // namespace handoff
