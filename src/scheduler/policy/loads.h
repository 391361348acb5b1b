// Describes queues and tasks in the terms of the cost function.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "scheduler/policy/state.h"

namespace handoff::policy {

// What it takes to bring the inputs of a task to a worker.
struct InputCost {
  double bytes = 0;            // That have yet to arrive.
  double shared_bytes = 0;     // Of downloads that have not started, each divided among its pending consumers.
  double bytes_from_peer = 0;  // The part of `shared_bytes` that `peer` would send.
  double arrival_seconds = 0;  // If the worker downloads nothing else.
};

// Skips the inputs in `counted_inputs`, if that is set, and adds the others to it.
InputCost estimate_input_cost(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker,
                              WorkerIndex peer = kNone, absl::flat_hash_set<ObjectIndex>* counted_inputs = nullptr);
// Returns the bytes that the task will send to other workers than its home, wherever it runs.
double estimate_exported_bytes(PolicyState& state, const JobState& job, TaskIndex task);
// Returns the seconds, at a slowdown of 1, that an assigned attempt still needs.
double estimate_remaining_seconds(PolicyState& state, const WorkerEntry& worker, Key task, const Attempt& attempt);
// Returns the worker's attempts, queued tasks and requested transfers.
Load measure_load(PolicyState& state, const WorkerEntry& worker);
// Returns the seconds until `task` would have finished on `worker`, if it had a free slot.
double estimate_task_seconds(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker);

}  // namespace handoff::policy
