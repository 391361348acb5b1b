// Moves tasks between their stages, and keeps the queues and the workers' sums equal to that.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Makes the sums of the open tasks agree with the task's state, home and estimates.
void count_open_task(PolicyState& state, JobState& job, TaskIndex task);
// Puts the task in stage kNone.
void dequeue_task(PolicyState& state, JobState& job, TaskIndex task);
// Queues a ready task at its home and requests its inputs, or shares it if it has no home on which it fits.
void enqueue_task(PolicyState& state, JobState& job, TaskIndex task);
// `stage` is kNotAdmitted, kThrottled or kUnfit.
void defer_task(PolicyState& state, JobState& job, TaskIndex task, Stage stage);
// For a task that the core lists as assigned.
void mark_assigned(PolicyState& state, JobState& job, TaskIndex task);
// For a task for which a worker keeps slots or units free, or that it passes over for such a task. Until one of them is
// assigned, the job's tasks of that kind go before the others of their priority, except those reserved earlier.
void mark_reserved(PolicyState& state, JobState& job, TaskIndex task);
// Call after a refresh of the job's model.
// Returns whether the task was queued again.
bool refresh_task(PolicyState& state, JobState& job, TaskIndex task);
// Gives a pending task another home, which may be kNone.
void move_task(PolicyState& state, JobState& job, TaskIndex task, WorkerIndex home);

// Ends the request for an object that has arrived, and makes the tasks runnable that waited only for it.
void finish_fetch(PolicyState& state, WorkerIndex worker, Key key);
// Removes all state of a job that has ended. Does not read the core's job.
void forget_job(PolicyState& state, JobId id);

}  // namespace handoff::policy
