#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Says in the terms of the cost function where the task is expected to run, and what it waits for. May be empty.
std::string explain_placement(const PolicyState& state, const JobState& job, TaskIndex task);

}  // namespace handoff::policy
