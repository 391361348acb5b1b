// The environment of a worker, which can change while the worker runs.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/environment.h"
#include "scheduler/core/state.h"

namespace handoff {

// Sets the environment of `worker`. The jobs of its attempts get the earlier one too, because those may have used it.
void change_environment(State& state, WorkerEntry& worker, const pb::EnvironmentChanged& report);

// Returns one connected worker that `is_eligible` and is not draining for each environment that those have.
std::vector<const WorkerEntry*> list_distinct_environments(const State& state,
                                                           absl::FunctionRef<bool(const WorkerEntry&)> is_eligible);
EnvironmentDigests merge_environments(std::span<const WorkerEntry* const> workers);

// Asks the connected workers for their present environments, and returns the index of that check.
uint64_t start_environment_check(State& state);

// Whether each worker has answered the check with `check_index`, has become silent, or has lost its session.
bool is_environment_check_complete(const State& state, uint64_t check_index);

}  // namespace handoff
