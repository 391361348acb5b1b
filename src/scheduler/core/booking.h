// Keeps each job's DiskBooking equal to what follows from its tasks and objects, and learns how much tasks write.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// Learns from the committed tasks and books everything. Requires the derived tables. Callable on any thread.
void derive_booking(Job& job);
// Adds the job's booking to the cluster's sums (sign = 1) or removes it (sign = -1).
void book_job(State& state, Job& job, int sign);
// Call with sign = -1 before a change of the task's rows or its sandbox_input_bytes, and with sign = 1 after it.
void book_task(State& state, Job& job, TaskIndex task, int sign);
// Call after a change of whether the object is needed or has a holder.
void book_object(State& state, Job& job, ObjectIndex object);
// Books what the sandboxes of the consumers copy or unpack. Call before the outputs of `task` get the rows `outputs`.
void book_sandbox_inputs(State& state, Job& job, TaskIndex task, std::span<const ObjectRow> outputs);
// Takes a sample from an attempt of `task` that wrote `output_sizes` and used `peak_bytes` with its scratch files.
void learn_sizes(State& state, Job& job, TaskIndex task, std::span<const uint64_t> output_sizes, uint64_t peak_bytes);
// Books the jobs again whose estimates have changed, as often as a small share of the CPU time allows. A large job
// takes several calls.
void rebuild_profiles(State& state);
// Makes every referenced object of `job` require protection, as in the held job of release 0.5.0 or an earlier one that
// it takes over. That job may have deleted the outputs of rerun=never from which they were made. Linear in the job.
void inherit_mirroring(State& state, Job& job);

// Chooses the serial order again in the background, if the size of another class has become known.
void revise_order(State& state, Job& job);
// Whether booking everything again would give the same sums. Linear in the job; for tests.
bool is_booking_consistent(const Job& job);

// Returns the space that an input takes in a sandbox, beside its replica.
inline uint64_t get_sandbox_bytes(const ObjectRow& input, bool copies_inputs) {
  return copies_inputs || input.is_directory ? input.size_bytes : 0;
}
// Returns the bytes that `task` has booked for its outputs and scratch files. They are 0 if nothing is known.
int64_t get_booked_bytes(const Job& job, TaskIndex task);
// Returns the part of `booked_bytes`, which are outputs of `task`, that is for their second copies.
int64_t get_second_copy_bytes(const Job& job, TaskIndex task, int64_t booked_bytes);
// Returns the peak of the rest of the serial order with one copy of each object, if none stays for reruns. That is a
// lower bound of the space that the job needs. Linear in the job.
int64_t estimate_single_copy_peak(const Job& job);
// Returns a likely upper bound of those bytes, if `task` has a hint or its class has a sample.
std::optional<uint64_t> estimate_max_disk_bytes(const Job& job, TaskIndex task);
// Returns the size of `object` if it was ever put, or else the mean of its class, if there is one.
std::optional<double> estimate_size(const Job& job, ObjectIndex object);

}  // namespace handoff
