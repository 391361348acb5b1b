// Opens groups of tasks and splits them into parts.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Opens queued groups until there is a part for each starving worker, and at least one. Returns whether it opened any.
bool open_groups(State& state, Job& job);

// Discards the job's parts if they were made for far smaller objects or far fewer workers than there are now.
void replan_if_outdated(State& state, Job& job);

}  // namespace handoff
