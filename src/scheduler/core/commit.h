// Promise 1: makes the outputs of a successful attempt visible, and rolls back whatever read other bytes.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Moves the modification times of `rows` to `limit_ns` or earlier, and keeps their order.
void limit_modification_times(std::vector<ObjectRow>& rows, int64_t limit_ns);
// Requires that the attempt is the task's current one, is not revoked, and has reported every output.
void commit_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const pb::AttemptFinished& report);
// Commits a pending task without a worker. `report` has kSkipAttempt, and every output as absent.
void commit_skip(State& state, Job& job, TaskIndex task, const pb::AttemptFinished& report);
// Whether `report`, which has every output, differs from the task's committed attempt.
bool changes_outputs(const Job& job, TaskIndex task, const pb::AttemptFinished& report);
// Returns a finished task with rerun=never that the commit of `report` would roll back. Such a report is rejected.
std::optional<TaskIndex> find_contradicted_task(const Job& job, TaskIndex task, const pb::AttemptFinished& report);
// Whether the commit of `report` would roll back a task with rerun=never whose command has completed, saved or not.
bool contradicts_never_output(const Job& job, TaskIndex task, const pb::AttemptFinished& report);

// Whether `output` has the copies that its task waits for in state kSaving.
bool is_saved(State& state, const Job& job, ObjectIndex output);
// Ends the state kSaving of `task` once its needed outputs have their durable copies.
void finish_saving(State& state, Job& job, TaskIndex task);
// Calls finish_saving for the producer, unless it has an unsaved output. That takes amortized constant time.
void handle_saved_output(State& state, Job& job, ObjectIndex output);
// Moves `task` from kSaving to kDone, whatever copies its outputs have.
void mark_saved(State& state, Job& job, TaskIndex task);

}  // namespace handoff
