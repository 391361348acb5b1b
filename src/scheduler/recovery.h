// Reruns the producers of lost objects, and fails what can no longer be made.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Works through the lost objects and then the unreferenced ones, a bounded number per call.
void process_object_worklists(State& state);
// Puts every object that needs attention on the worklists. For the end of the grace period.
void review_all_objects(State& state);
// Fails the consumers of objects whose holders did not return in time.
void expire_missing_objects(State& state);

// Cancels the rerun of a pending task if none of its outputs is both needed and lost.
// Does the same for its ancestors, and returns whether it closed the task.
bool close_if_unneeded(State& state, Job& job, TaskIndex task);
// Fails `task` for good, with `row` as the rest of its row. An empty `cause` adds no error to the job.
void fail_task(State& state, Job& job, TaskIndex task, TaskRow row, const std::string& cause);

// Schedules the recovery of the unavailable inputs of `task`, which fails the task if that is impossible.
void review_inputs(State& state, const Job& job, TaskIndex task);

// Has the objects that were kept for a rollback collected, unless one still needs them.
void review_retained_objects(State& state, Job& job);

}  // namespace handoff
