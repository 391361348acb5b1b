// Where the inputs of tasks are stored, and when their real sizes override the plan.
#pragma once

#include "scheduler/state.h"

namespace handoff {

struct InputLocality {
  WorkerIndex worker = kNone;  // Holds the most input bytes among those that accept work.
  uint64_t local_bytes = 0;
  uint64_t total_bytes = 0;
};
// Sums over the stored inputs of `tasks`, without hot objects.
InputLocality find_best_locality(const State& state, const Job& job, std::span<const TaskIndex> tasks);

// Returns a worker that holds most input bytes of the ready `task` and would start it before `planned_worker`, or
// kNone.
WorkerIndex find_faster_holder(const State& state, Job& job, TaskIndex task, const WorkerEntry& planned_worker);

// Whether `input` so far outweighs the inputs on `planned_worker` that `consumer` may well run on its holder instead.
bool is_dominant_input(const State& state, const Job& job, ObjectIndex input, TaskIndex consumer,
                       const WorkerEntry& planned_worker);

}  // namespace handoff
