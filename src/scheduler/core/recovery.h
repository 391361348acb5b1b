// Reruns the producers of lost objects, cancels reruns that are no longer needed, and fails what cannot be made.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Works through the lost objects, then the released ones and the underreplicated ones, a bounded number per call.
void process_object_worklists(State& state);
// Sets Job::defers_reruns for every live job.
void set_rerun_deferral(State& state, bool defers_reruns);
// Puts every object that needs attention on the worklists. For the end of the grace period.
void review_all_objects(State& state);
// Fails the consumers of objects whose holders did not return in time.
void expire_missing_objects(State& state);

// Whether `task` has committed, and none of its outputs is stale, or both needed and lost.
bool is_rerun_unneeded(const State& state, const Job& job, TaskIndex task);
// Whether that is certain enough to discard an attempt: each needed output has a holder that responds.
bool can_discard_rerun(const State& state, const Job& job, TaskIndex task);
// Cancels the rerun of `task` and of its ancestors, as far as they are not needed.
void cancel_unneeded_rerun(State& state, Job& job, TaskIndex task);
// The same, for an event of one output. It leaves a task in Worklists::unneeded_reruns to the next slow tick, and so
// takes amortized constant time.
void review_rerun(State& state, Job& job, TaskIndex task);
// Fails `task` for good, with `row` as the rest of its row. An empty `cause` adds no error to the job.
void fail_task(State& state, Job& job, TaskIndex task, TaskRow row, const std::string& cause);
// Schedules the recovery of the unavailable inputs of `task`, which fails the task if that is impossible.
void review_inputs(State& state, const Job& job, TaskIndex task);
// Makes a task in state kSaving pending again. Nobody has read its outputs.
void discard_unsaved_outputs(State& state, Job& job, TaskIndex task);

}  // namespace handoff
