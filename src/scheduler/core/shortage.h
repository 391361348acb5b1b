// What happens when a stall finds no space for any task: jobs give up copies, wait, or fail. A job fails only with
// proof that waiting cannot help, because its failure deletes its outputs.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

inline TaskIndex get_front_task(const Job& job) { return job.plan->task_order[job.booking.front_rank]; }
// Whether a usable worker, or one whose drain can pause, has the CPUs, memory and resources for `task`.
bool fits_any_worker(const State& state, const Job& job, TaskIndex task);
// Returns the bytes of the task's inputs of which `worker` has no replica.
uint64_t count_absent_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Whether the job stores copies that only a later loss or rerun would need, and no stall may evict them yet.
bool has_redundancy(const State& state, const Job& job);
// Returns whether the job stores such copies, which may be evicted from now on.
bool allow_required_evictions(State& state, Job& job);
// Whether the job is short of space, and still keeps the copies that protect its outputs of rerun=never.
bool protects_never_outputs(const State& state, const Job& job);
// Whether the job gives those up instead of waiting for larger disks: it fits one disk, and so is promised to finish,
// or all workers share a machine, as in a local run. Linear in the job.
bool must_finish(const State& state, const Job& job);
// Whether the job is short of space, and still keeps last copies that only the rollback of an open rerun may read.
// Linear in the job.
bool protects_rollback_inputs(const State& state, const Job& job);
// Returns ready reruns whose outputs would leave the job the space to finish. A job that lacks space runs those ahead
// of its order, because their end shows whether a rollback needs what it keeps for reruns. Linear in the job.
std::vector<TaskIndex> list_early_reruns(const State& state, const Job& job, size_t max_count);
// Whether no worker has the space for a required copy of an output of the job's first open task.
bool is_front_save_blocked(State& state, Job& job);
// Whether the job's first open task lacks disk space, as opposed to a larger worker or its submitter.
bool waits_for_space(State& state, Job& job);
// Whether the uncollected results are small, and admission would refuse every job's first open task without them too.
bool is_collection_useless(State& state);

// Lets the saving tasks of jobs that are short of space go on: a cheaper copy yields its space to their second copies,
// or they finish with one. Returns whether that changed anything.
bool unblock_saving_tasks(State& state);
// Sets StallState::space_notes.
void describe_shortages(State& state);
// Takes one step. Returns false if the jobs have to wait. Nothing fails unless `may_fail` is set.
bool resolve_shortage(State& state, bool may_fail);
// Takes only the step after which every job still survives the loss of a worker. Returns whether it applied.
bool mirror_waiting_jobs(State& state);

}  // namespace handoff
