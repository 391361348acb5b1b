// Chooses the next task for each worker that has a free slot.
#pragma once

#include "scheduler/policy/import_pacer.h"
#include "scheduler/policy/state.h"

namespace handoff::policy {

// Works through PolicyState::dispatch_workers.
void dispatch_tasks(PolicyState& state, ImportPacer& import_pacer);
// Queues those deferred tasks of the job that can start now. `has_new_worker` includes those that fitted no worker.
void release_deferred_tasks(PolicyState& state, JobState& job, bool has_new_worker);
// Takes back the attempts that wait on `worker` for longer than the lookahead intended.
void retract_waiting_attempts(PolicyState& state, const WorkerEntry& worker);

}  // namespace handoff::policy
