// The object directory: which worker holds which replica, indexed in both directions, and the disk accounting.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Lists a complete replica. Requires that `worker` has none of `object`.
void add_present_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt);
// Lists an incomplete replica with a Download that has no source yet. Requires that `worker` has none of `object`.
Download& add_incoming_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);
// Turns an incomplete replica into a complete one.
void complete_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);

// Unlists a replica that the worker no longer has or cannot offer. Attempts that wait for it are retracted.
void forget_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);
// Like forget_replica, and tells the worker to delete it.
void delete_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);
void delete_all_replicas(State& state, Job& job, ObjectIndex object);
void delete_incomplete_replicas(State& state, Job& job, ObjectIndex object);

// Unlists every replica of a job that is ending. Leaves the job's own tables as they are.
void forget_job_replicas(State& state, const Job& job);

// Deletes the replicas of `object` if nothing needs it, and all but two if only reruns may.
void collect_garbage(State& state, Job& job, ObjectIndex object);

// Returns the complete replicas of `object` on workers that keep their replicas.
uint32_t count_safe_copies(const State& state, const Job& job, ObjectIndex object);

bool has_all_inputs(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Returns the bytes of the inputs of `task` that `worker` neither has nor is downloading.
uint64_t count_absent_input_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);

// A later step of a rollback may need the output of a rerun. Remaking it could change its producer's other outputs
// again, and so restart the rollback without end.
bool is_retained_for_rollback(State& state, const Job& job, ObjectIndex object);

}  // namespace handoff
