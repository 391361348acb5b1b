// Revises a task's home as its inputs appear, and prefetches them to it.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// A small group starts where its data is, unless that saves so little that it had better wait for any free worker.
// Requires that `object` has a holder and a consumer.
void claim_for_holder(PolicyState& state, JobState& job, ObjectIndex object);
void handle_available_object(PolicyState& state, JobState& job, ObjectIndex object);
// Queues a task that has become ready.
void place_task(PolicyState& state, JobState& job, TaskIndex task);
// Whether `task` has failed before, and `worker` may have been the cause.
bool is_avoided(const Job& job, TaskIndex task, const WorkerEntry& worker);

inline bool is_unconstrained_worker(const WorkerEntry& worker) {
  return worker.resources.empty() && !worker.lifetime_end;
}

}  // namespace handoff::policy
