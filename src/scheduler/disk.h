// Disk admission: what a task needs on a worker, and the eviction of spare replicas to free space for it.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Returns used_bytes plus what attempts are expected to write beyond their guessed reservations.
uint64_t estimate_used_bytes(const State& state, const WorkerEntry& worker);
// Returns the space for private copies of inputs and for unpacked directories.
uint64_t get_sandbox_input_bytes(const Job& job, TaskIndex task);
// Returns the space for the inputs that `worker` lacks and for those in the sandbox.
uint64_t get_input_disk_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Returns the space to reserve on `worker` for the outputs and scratch files of `task`.
uint64_t get_output_disk_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Assigns `task` and reserves `output_bytes`, which the caller has checked to fit.
void assign_with_reservation(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t output_bytes);

// Assigns the ready `task` if it fits on the worker's disk, after evictions if necessary. A root leaves space for the
// consumers that will free the disk again.
bool try_assign_task(State& state, Job& job, TaskIndex task, WorkerEntry& worker);

// Evicts spare replicas until used_bytes + `needed_bytes` <= `limit_bytes`, and returns whether that holds.
// `kept_keys` is sorted.
bool ensure_free_space(State& state, WorkerEntry& worker, uint64_t needed_bytes, uint64_t limit_bytes,
                       std::span<const Key> kept_keys = {});
std::vector<Key> list_input_keys(const Job& job, TaskIndex task);

}  // namespace handoff
