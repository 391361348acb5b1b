// Keeps a worker from holding more work than it can finish by the end of the jobs. Stealing comes too late for a very
// slow one, because every output that it writes meanwhile has to leave through it.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Whether the part of `task` had better wait for another worker.
bool is_too_slow_for_part(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker);
// If the worker would finish late, shares its tasks again, except those that mostly read what it has.
void release_slow_worker(PolicyState& state, const WorkerEntry& worker);

}  // namespace handoff::policy
