// Decides whether a task may start now, so that every job that fits on the disks finishes.
//
// Each job has a fixed serial order. A task starts ahead of that order only if the jobs can still finish one after
// another, each in its serial order (the banker's algorithm). So the first open task of some job always fits.
//
// With exact `disk` hints, the booked sizes are upper bounds, and that is the proof. Other sizes are estimates. For
// them, what lies ahead of the order must also leave half of the largest disk, which suffices for a job whose serial
// order fits in that half. An attempt that had no estimate, or exceeded it, is checked again before it commits.
//
// The disks count as one pool, less the largest object per disk. Then the objects can always be moved so that one
// worker has the space for the next task; stall.cc does that.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Keeps sums of disk sizes within int64_t, whatever a worker says.
inline constexpr uint64_t kMaxDiskBytes = uint64_t{1} << 48;

// Recomputes the capacity of the pool. Linear in the workers.
void measure_pool(State& state);
// Calls measure_pool if the pool is outdated. Joins and losses only mark it so, because thousands can follow each
// other. Call this before any other event that reads the pool or State::protection.
void update_pool(State& state);

// Looks for better serial orders for the jobs whose orders need over half of the pool.
void revise_large_orders(State& state);

// Whether the pending `task` may allocate `bytes` now.
bool is_admitted(State& state, Job& job, TaskIndex task, int64_t bytes);
// Whether `task` could allocate its booked bytes if the jobs held `released_bytes` less.
bool is_admitted_after_release(State& state, Job& job, TaskIndex task, int64_t released_bytes);
// Whether the assigned `task`, which has written `output_bytes`, may keep them.
bool is_commit_admitted(State& state, Job& job, TaskIndex task, uint64_t output_bytes);
// Whether `job`, which has not started, may adopt outputs of `stored_bytes` from `held_job`. Of those, `ahead_bytes`
// lie ahead of its serial order, so they must leave the space with which the job is promised to finish.
bool is_takeover_admitted(State& state, Job& job, const Job& held_job, int64_t stored_bytes, int64_t ahead_bytes);
// Whether the workers that stay, without `leaving_worker`, can take `bytes` more and still run the next job to its end.
bool is_move_admitted(State& state, uint64_t bytes, WorkerIndex leaving_worker);
// Returns the jobs that hold disk space, the one that needs the least further space first.
const absl::btree_set<std::pair<int64_t, JobId>>& get_started_jobs(State& state);

// Returns the bytes of `task`'s inputs that its sandbox copies or unpacks.
uint64_t get_sandbox_input_bytes(const Job& job, TaskIndex task);
// Returns the space that an attempt of `task` is expected to need on `worker`, with a margin.
uint64_t estimate_attempt_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Returns what that attempt reserves: the estimate or, for a task of unknown size on a small disk, all that its inputs
// leave.
uint64_t get_reservation_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Returns the free space, less what attempts with guessed reservations are by now expected to write beyond them.
uint64_t estimate_free_bytes(const State& state, const WorkerEntry& worker);

}  // namespace handoff
