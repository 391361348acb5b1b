// What happens to a stalled job for which the search of stall.h finds no space. In this order: the outputs that its
// rerun replaces are deleted, its task starts with less than the hint, replicas are spilled to a store, and it fails.
// A failure deletes the job's outputs, so it needs proof that waiting cannot help. Any other job waits and says why.
#pragma once

#include <span>
#include <string>

#include "scheduler/core/state.h"

namespace handoff {

inline TaskIndex get_front_task(const Job& job) { return job.plan->task_order[job.booking.front_rank]; }

// Whether a usable worker, or one whose drain can pause, has the CPUs, memory and resources for `task`.
bool fits_any_worker(const State& state, const Job& job, TaskIndex task);

// Returns the bytes of the task's inputs of which `worker` has no replica.
uint64_t count_absent_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);

// Returns an output that the job's first open task cannot save, because no worker has the space for a copy.
std::optional<ObjectIndex> find_blocked_output(State& state, Job& job);

// Whether the job's first open task can lack only disk space, as opposed to a larger worker or its submitter.
bool waits_for_space(State& state, Job& job);

// Whether the uncollected results are small, and admission would refuse every job's first open task without them too.
bool is_collection_useless(State& state);

// Whether a failure would delete an output of rerun=never, and a larger worker may join. Linear in the job.
bool must_keep_outputs(const State& state, const Job& job);

// Journals the largest pool and the largest disk that each live job has seen. Linear in the workers and the jobs.
void record_largest_disks(State& state);

// Whether `task` must fail, because it needs more than the largest disk that its job has seen.
bool exceeds_every_disk(const State& state, const Job& job, TaskIndex task);

// Returns the note for `status`. Requires waits_for_space.
std::string describe_space_wait(const State& state, const Job& job);

// Takes the first step that applies to any of `jobs`, which wait for space. Returns false if they have to wait. Nothing
// fails unless `may_fail` is set.
bool resolve_shortage(State& state, std::span<Job* const> jobs, bool may_fail);

}  // namespace handoff
