// Records the losses of workers, and weighs how far each is evidence against the tasks that ran there.
// See "Losses that count against a task" in docs/scheduler-core.md.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Adds the time since the last slow tick to State::losses, and journals that history when it is due.
void advance_loss_history(State& state, TimeUs elapsed_us);
// Call when `worker` is lost, has crashed or has completed its drain, and before its attempts are ended.
void record_worker_exit(State& state, const WorkerEntry& worker, bool is_drained);

// Notes that an attempt of `task` has ended after `run_time_us`, through no fault that it reported.
void record_interruption(State& state, const Job& job, TaskIndex task, TimeUs run_time_us);
// For a started attempt that was lost with `worker`, after record_interruption. Returns the new TaskRow::loss_count.
uint32_t weigh_loss(State& state, const Job& job, TaskIndex task, const WorkerEntry& worker, TimeUs started_at);
// Likewise for one that ended because a signal made `worker` exit. Returns the new Task::signal_count.
uint32_t weigh_signal(State& state, const Job& job, TaskIndex task, const WorkerEntry& worker);

}  // namespace handoff
