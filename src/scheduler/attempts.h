// The life of an attempt: assignment, retraction, and its outcome.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Assigns the ready `task`, and requests the inputs that `worker` lacks.
void assign_task(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes);
// Enters the assigned `task` in the tables of `worker`.
void register_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes);
void unregister_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker);
// After a reconnect: repeats the requests for the attempt's inputs, or its revocation.
void resume_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker);

// Asks the worker to end the attempt unless its command has started.
void retract_attempt(State& state, WorkerEntry& worker, Key attempt_key);
void retract_input_users(State& state, WorkerEntry& worker, Key object_key);
// Kills the current attempt of `task` and bars it from committing. The task is reassigned once the worker confirms.
void revoke_attempt(State& state, Job& job, TaskIndex task);
// Tells the attempts on `worker` that read the object that its replica has arrived or is gone.
void count_present_input(State& state, WorkerEntry& worker, Key object_key, bool is_present);

void handle_put(State& state, WorkerEntry& worker, const pb::Put& put);
void handle_attempt_finished(State& state, WorkerEntry& worker, const pb::AttemptFinished& report);
// Ends an attempt that the worker never received.
void withdraw_attempt(State& state, WorkerEntry& worker, Key attempt_key);
// Ends an attempt whose worker is gone. `counts_against_task` counts the loss against the task.
void lose_attempt(State& state, WorkerEntry& worker, Key attempt_key, bool counts_against_task);

}  // namespace handoff
