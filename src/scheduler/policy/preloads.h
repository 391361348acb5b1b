// Preloads the table entries that the policy's frequent steps are about to visit. See base/preload.h.
#pragma once

#include "scheduler/core/preloads.h"
#include "scheduler/policy/state.h"

namespace handoff::policy {

// For the first kPreloadBatchSize changes.
void preload_changes(const PolicyState& state, std::span<const Change> changes);
// For the choice of a home for `task`, and the requests of its inputs there. `worker` may be kNone.
void preload_inputs(const PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex worker);
// For the next requests that `worker` starts.
void preload_requests(const PolicyState& state, const WorkerEntry& worker);
// For a step of the second worker in `workers`, which follows that of the first.
void preload_next_worker(const PolicyState& state, const std::deque<WorkerIndex>& workers);

}  // namespace handoff::policy
