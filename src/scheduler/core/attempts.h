// The life of an attempt, from its assignment to its outcome.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Requires that `task` is ready, and that `worker` has its inputs and `reserved_bytes` of free space.
void start_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes);
// Registers the latest attempt in the row of `task`, and sends it to `worker`.
void send_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes);
// Derives from the row of `task` where it has failed, and whether it must run alone.
void restore_failure_history(const State& state, Job& job, TaskIndex task);
// Enters the assigned `task` in the tables of `worker`.
void register_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes);
// Unregisters all attempts of `job` on `worker`, and returns whether there were any.
bool unregister_job_attempts(State& state, Job& job, WorkerEntry& worker);
void unregister_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker);
// After a reconnect: repeats the attempt's revocation, or retracts it if the worker lacks an input.
void resume_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker);
bool has_all_inputs(const Job& job, TaskIndex task, const WorkerEntry& worker);

void handle_attempt_started(State& state, WorkerEntry& worker, const pb::AttemptStarted& message);
void handle_put(State& state, WorkerEntry& worker, const pb::Put& put);
void handle_attempt_finished(State& state, WorkerEntry& worker, const pb::AttemptFinished& report);
// Handles the deferred reports that no longer wait for a silent worker.
void review_deferred_reports(State& state);
// Ends an attempt that the worker never received.
void withdraw_attempt(State& state, WorkerEntry& worker, Key attempt_key);
// Ends an attempt whose worker is gone. `counts_against_task` lets the loss count against the task, as far as
// it is evidence: see loss_evidence.h.
void lose_attempt(State& state, WorkerEntry& worker, Key attempt_key, bool counts_against_task);

// Fails the pending or just unregistered `task`, whose attempts have outgrown all the space that it could get.
void fail_oversized_task(State& state, Job& job, TaskIndex task);
// Returns the disk space that `task` needs for its inputs on a worker that has none of them.
uint64_t count_input_bytes(const Job& job, TaskIndex task);

}  // namespace handoff
