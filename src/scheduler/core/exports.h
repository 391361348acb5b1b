// Delivers the results of a job with a results URL: a worker writes those of one commit there, and then its receipt.
// Each order has a higher journaled sequence than all earlier ones, by which it fences them.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Reviews StorageState::unexported_tasks.
void start_exports(State& state);
// Orders the export that `task` needs, queues it, or brings its results together on one worker.
void review_export(State& state, Job& job, TaskIndex task);
// Call when the latest export of a task has succeeded.
void finish_export(State& state, Job& job, const StorageOrder& order);
// Call when `task` commits. An export in progress no longer counts, and all results are exported again unless
// `keeps_results`. The new receipt has the digests of the ancestors that this attempt has read.
void renew_export(State& state, Job& job, TaskIndex task, bool keeps_results);
// Gives up the results of an export that no retry can write. The job fails once its other work is done.
void abandon_export(State& state, Job& job, const StorageOrder& order, const std::string& message);
// Ends a job whose export has found that another submit owns the results URL. `message` is the worker's.
void fail_superseded_job(State& state, Job& job, const std::string& message);
// If concurrent submits have made `job` and another live job for one results URL, fails the one with the lower epoch.
// It could export nothing, and would repeat the other's tasks.
void fail_lower_epochs(State& state, const Job& job);

// Whether a task without results waits only for the export of its receipt.
bool has_exportable_receipt(const Job& job);
// Whether a draining holder of `object` has exports of the job to finish, which go before its other transfers.
bool has_holder_with_drain_exports(const State& state, const Job& job, ObjectIndex object);

}  // namespace handoff
