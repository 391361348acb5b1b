// Work conservation: no CPU idles while queued tasks would finish sooner on it.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Finds work for the touched workers that are idle, and idle workers for those that have a queue.
void steal_tasks(PolicyState& state, bool is_tick);

}  // namespace handoff::policy
