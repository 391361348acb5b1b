// "Admission" in docs/scheduler-core.md has the rule. These are the margins for sizes that are not known exactly:
//
// - The inputs that a sandbox copies or unpacks are booked once their sizes are known. Until then, the hint of a
//   directory's producer covers both the replica and the unpacked copy, and a task with copy_inputs books its
//   producers' hints.
// - Between jobs, the estimated part of a job's need has a margin of 1/n, where n is the sample count of its most
//   sampled class.
// - An attempt that had no estimate or exceeded it is checked again before it commits if the pool is over half full, or
//   if several jobs hold over a quarter of it and over half of the largest disk. It is never checked while all jobs fit
//   that half. After a refusal, the task is checked only if it writes more.
// - A disk below 32 MiB can overflow between two of the worker's samples. There, a task with neither a hint nor an
//   estimate reserves the whole disk: the core moves away what it can, and starts the task with all of the free space.
// - If one failure domain has over half of the pool, or the persistent workers have less, tasks ahead of the order may
//   fill only half of the space that remains for second copies.
//
// A backup attempt books nothing, because its reservation lasts only while another attempt runs. A stopped job
// books no further space.
#include "scheduler/core/admission.h"

#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/shortage.h"

namespace handoff {
namespace {

// Returns the most further space that the job needs up to the task of `rank`.
int64_t get_need_bytes(Job& job, size_t rank) { return job.booking.profile.get_peak(2 * rank); }

// Returns the most further space that the job needs to finish. Jobs take turns by this value, which would favor the job
// with the lowest underestimate, so estimates get a margin that shrinks with the number of samples. Hints get none.
int64_t get_job_need_bytes(Job& job) {
  if (job.is_stopped) return 0;
  const int64_t bytes = get_need_bytes(job, job.tasks.size());
  return bytes + std::min(bytes, job.booking.estimated_bytes) / job.booking.max_sample_count;
}

// Returns the further space that other jobs must leave to a started job. They may need a whole disk, so they must not
// rely on its estimates.
int64_t get_promised_bytes(const AdmissionState& admission, const Job& job) {
  const DiskBooking& booking = job.booking;
  const bool has_estimates = booking.has_unhinted_task && job.counts.open_task_count > 0 && !job.is_stopped;
  return std::max(booking.listed_need_bytes,
                  has_estimates ? admission.largest_disk_bytes / 2 - booking.in_order_bytes : 0);
}

// Whether every job can finish if `task` adds `bytes` to `held_bytes`.
bool is_safe(State& state, Job& job, TaskIndex task, int64_t bytes, int64_t held_bytes) {
  const AdmissionState& admission = state.admission;
  const bool is_front = job.get_rank(task) == job.booking.front_rank;
  if (is_front && admission.held_bytes == job.booking.held_bytes) return true;
  int64_t free_bytes = admission.capacity_bytes - held_bytes;
  if (job.booking.has_unhinted_task) {
    if (free_bytes + job.booking.in_order_bytes - (is_front ? 0 : bytes) < admission.largest_disk_bytes / 2)
      return false;
    // Estimates are means, and a loss takes a disk and reopens tasks. journal/scheduler-core.md has other shares.
    free_bytes -= admission.capacity_bytes / 5;
  }
  if (admission.future_bytes + bytes <= free_bytes) return true;
  // The job's need is at most twice its peak. The exact value costs a cache miss per level of the profile and update.
  if (!job.is_stopped && bytes <= free_bytes && job.booking.profile.is_known_within((free_bytes - bytes) / 2))
    return true;

  const int64_t need_bytes = get_job_need_bytes(job);
  bool is_first = true;
  for (const auto& [other_need_bytes, id] : get_started_jobs(state)) {
    if (id == job.get_id() || need_bytes + bytes <= free_bytes) break;
    const Job& other = *state.live_jobs.at(id);
    if (get_promised_bytes(admission, other) + bytes > free_bytes) return false;
    free_bytes += other.booking.held_bytes;
    is_first = false;
  }
  // Later tasks would have found these bytes allocated anyway.
  return (is_front && is_first) || get_need_bytes(job, job.get_rank(task)) + bytes <= free_bytes;
}

// The pool's size is unknown until the workers have reported, and while all of them are draining.
bool is_pool_unknown(const State& state) { return state.is_in_grace_period() || state.admission.capacity_bytes == 0; }

// Whether the commit of `task` releases at least `bytes`, so that it leaves the other tasks no less space.
bool releases_bytes(const Job& job, TaskIndex task, int64_t bytes) {
  int64_t released_bytes = 0;
  for (const ObjectIndex input : job.get_inputs(task)) {
    if (job.objects[input].reference_count == 1 && job.can_recompute(input)) {
      released_bytes += static_cast<int64_t>(job.get_size(input));
    }
  }
  return bytes <= released_bytes;
}

// Returns the bytes that are booked for `task`, and for the later attempts that will be checked when they commit.
int64_t count_unchecked_bytes(const State& state, const Job& job, TaskIndex task) {
  int64_t bytes = get_booked_bytes(job, task);
  for (const WorkerIndex index : state.live_workers) {
    if (state.get_worker(index).guessed_attempt_count == 0) continue;
    for (const auto& [key, attempt] : state.get_worker(index).attempts) {
      const Job& other = state.get_job(key);
      if (attempt.is_guessed && other.get_key(other.get_rank(get_index(key))) > job.get_key(job.get_rank(task))) {
        bytes += get_booked_bytes(other, get_index(key));
      }
    }
  }
  return bytes;
}

// Whether the second copy of `task`'s outputs fits where protection needs it. That space is less than half of the pool
// if one failure domain has most of the disks, or few workers are persistent. Tasks ahead of the order get half of it.
bool has_second_copy_space(const State& state, const Job& job, TaskIndex task, int64_t bytes) {
  const int64_t capacity_bytes = state.protection.capacity_bytes;
  const int64_t copy_bytes = get_second_copy_bytes(job, task, bytes);
  if (copy_bytes == 0 || !job.has_protected_output(task) || job.has_store() ||
      job.get_rank(task) == job.booking.front_rank || 2 * capacity_bytes >= state.admission.capacity_bytes)
    return true;
  return state.admission.second_copy_bytes + copy_bytes <= capacity_bytes / 2;
}

// Whether any worker has the resources for `task`, including the draining ones.
bool fits_live_worker(const State& state, const Job& job, TaskIndex task) {
  return std::ranges::any_of(state.live_workers,
                             [&](WorkerIndex index) { return state.get_worker(index).can_fit(job.get_demand(task)); });
}

// Whether every draining worker exits at its --drain-timeout.
bool has_only_timed_drains(const State& state) {
  return std::ranges::all_of(state.live_workers, [&](WorkerIndex index) {
    return !state.get_worker(index).record.is_draining() || state.get_worker(index).is_stopping();
  });
}

}  // namespace

void measure_pool(State& state) {
  measure_protection(state);
  AdmissionState& admission = state.admission;
  admission.is_pool_outdated = false;
  admission.max_output_bytes = 0;
  for (const auto& [need_bytes, id] : get_started_jobs(state)) {
    admission.max_output_bytes = std::max(admission.max_output_bytes, state.live_jobs.at(id)->booking.max_output_bytes);
  }
  uint64_t packed_bytes = 0;
  uint64_t largest_bytes = 0;
  uint64_t largest_limit_bytes = 0;
  int64_t worker_count = 0;
  absl::flat_hash_set<std::string_view> addresses;
  for (const WorkerIndex index : state.live_workers | std::views::reverse) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!worker.keeps_replicas()) continue;
    const uint64_t disk_bytes = std::min(worker.capacity_bytes, kMaxDiskBytes);
    // A worker that has replaced another has its address, and the other may not be declared lost yet.
    if (addresses.insert(worker.data_address).second)
      packed_bytes += disk_bytes - std::min(disk_bytes, admission.max_output_bytes);
    largest_bytes = std::max(largest_bytes, disk_bytes);
    largest_limit_bytes = std::max(largest_limit_bytes, std::min(worker.configured_capacity_bytes, kMaxDiskBytes));
    ++worker_count;
  }
  admission.capacity_bytes = static_cast<int64_t>(std::max(packed_bytes, largest_bytes));
  admission.largest_disk_bytes = static_cast<int64_t>(largest_bytes);
  admission.largest_limit_bytes = static_cast<int64_t>(largest_limit_bytes);
  const int64_t copy_count = worker_count == 1 || state.options.protection_mode == ProtectionMode::kNone ? 1 : 2;
  if (std::exchange(admission.copy_count, copy_count) == copy_count) return;
  for (const JobId id : state.live_jobs | std::views::keys) admission.outdated_profiles.insert(id);
}

void update_pool(State& state) {
  if (state.admission.is_pool_outdated) measure_pool(state);
}

const absl::btree_set<std::pair<int64_t, JobId>>& get_started_jobs(State& state) {
  AdmissionState& admission = state.admission;
  for (const JobId id : std::exchange(admission.dirty_jobs, {})) {
    Job* job = state.find_live_job(id);
    if (job == nullptr) continue;
    DiskBooking& booking = job->booking;
    booking.is_dirty = false;
    admission.started_jobs.erase({booking.listed_need_bytes, id});
    booking.listed_need_bytes = booking.held_bytes > 0 ? get_job_need_bytes(*job) : -1;
    if (booking.held_bytes > 0) admission.started_jobs.emplace(booking.listed_need_bytes, id);
  }
  return admission.started_jobs;
}

void revise_large_orders(State& state) {
  if (state.is_in_grace_period()) return;
  for (const auto& [need_bytes, id] : get_started_jobs(state)) {
    Job& job = *state.live_jobs.at(id);
    if (job.booking.held_bytes + need_bytes > state.admission.capacity_bytes / 2) revise_order(state, job);
  }
}

bool is_admitted(State& state, Job& job, TaskIndex task, int64_t bytes) {
  const AdmissionState& admission = state.admission;
  if (job.booking.max_output_bytes > admission.max_output_bytes) {
    // The pool shrinks by an object that no started job has.
    const uint64_t growth_bytes = job.booking.max_output_bytes - admission.max_output_bytes;
    state.admission.max_output_bytes += growth_bytes;
    const auto lost_bytes = static_cast<double>(growth_bytes) * static_cast<double>(state.live_workers.size());
    state.admission.capacity_bytes = static_cast<int64_t>(std::max(
        static_cast<double>(admission.capacity_bytes) - lost_bytes, static_cast<double>(admission.largest_disk_bytes)));
  }
  if (!has_second_copy_space(state, job, task, bytes)) return false;
  return is_safe(state, job, task, bytes, admission.held_bytes) || (bytes > 0 && releases_bytes(job, task, bytes));
}

bool is_admitted_after_release(State& state, Job& job, TaskIndex task, int64_t released_bytes) {
  const int64_t bytes = get_booked_bytes(job, task);
  return is_admitted(state, job, task, bytes) ||
         is_safe(state, job, task, bytes, state.admission.held_bytes - released_bytes);
}

bool is_commit_admitted(State& state, Job& job, TaskIndex task, uint64_t output_bytes) {
  const int64_t bytes = static_cast<int64_t>(output_bytes) * job.get_booked_copy_count(task);
  const int64_t held_bytes = state.admission.held_bytes;
  // No finished work is discarded on the strength of estimates alone. With several jobs the threshold is lower,
  // because the first outputs of all of them stay until one job has passed its peak.
  const int64_t added_bytes = bytes - get_booked_bytes(job, task);
  const bool is_usage_low =
      held_bytes + added_bytes <= state.admission.capacity_bytes / (held_bytes == job.booking.held_bytes ? 2 : 4);
  const bool fits_half_disk = held_bytes + added_bytes <= state.admission.largest_limit_bytes / 2;
  return is_usage_low || fits_half_disk || is_pool_unknown(state) || releases_bytes(job, task, bytes) ||
         is_safe(state, job, task, bytes, held_bytes) ||
         is_safe(state, job, task, bytes, held_bytes - count_unchecked_bytes(state, job, task));
}

bool is_takeover_admitted(State& state, Job& job, const Job& held_job, int64_t stored_bytes, int64_t ahead_bytes) {
  const AdmissionState& admission = state.admission;
  if (is_pool_unknown(state)) return true;
  const int64_t min_need_bytes = job.booking.has_unhinted_task ? admission.largest_disk_bytes / 2 : 0;
  const int64_t need_bytes =
      ahead_bytes + std::clamp(get_need_bytes(job, job.tasks.size()), min_need_bytes, admission.largest_disk_bytes);
  int64_t free_bytes = admission.capacity_bytes - admission.held_bytes + held_job.booking.held_bytes;
  for (const auto& [other_need_bytes, id] : get_started_jobs(state)) {
    if (need_bytes <= free_bytes) break;
    if (id == held_job.get_id()) continue;
    const Job& other = *state.live_jobs.at(id);
    if (get_promised_bytes(admission, other) + stored_bytes > free_bytes) return false;
    free_bytes += other.booking.held_bytes;
  }
  return need_bytes <= free_bytes;
}

bool is_move_admitted(State& state, uint64_t bytes, WorkerIndex leaving_worker) {
  const AdmissionState& admission = state.admission;
  const auto& jobs = get_started_jobs(state);
  const auto first = std::ranges::find_if(jobs, [&](const auto& entry) {
    const Job& job = *state.live_jobs.at(entry.second);
    return job.counts.open_task_count > 0 && !job.is_stopped && fits_live_worker(state, job, get_front_task(job));
  });
  const int64_t job_need_bytes = first == jobs.end() ? 0 : first->first;
  const int64_t need_bytes = std::min(job_need_bytes, admission.largest_disk_bytes);
  if (need_bytes == 0 || (leaving_worker == kNone && admission.held_bytes + need_bytes <= admission.capacity_bytes))
    return true;
  // This runs for each object of a drain, so all workers are visited only if their disks are full.
  uint64_t free_bytes = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (index == leaving_worker || !worker.keeps_replicas()) continue;
    free_bytes += std::min(worker.get_free_bytes(), kMaxDiskBytes);
    if (free_bytes >= bytes + static_cast<uint64_t>(need_bytes)) return true;
  }
  // A stopping worker runs no further task, and no deferral makes the remaining disks large enough.
  return leaving_worker == kNone && job_need_bytes > admission.largest_disk_bytes && has_only_timed_drains(state);
}

uint64_t get_sandbox_input_bytes(const Job& job, TaskIndex task) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.get_inputs(task))
    bytes += get_sandbox_bytes(job.get_object_row(input), job.copies_inputs(task));
  return bytes;
}

uint64_t estimate_attempt_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  // Without an estimate, the tasks that can run at once share half of the disk, or less if little is free.
  const uint64_t guess_bytes = std::max(worker.get_free_bytes(), worker.capacity_bytes / 8) / 2 /
                               std::max(worker.cpus, 1U) * job.graph->get_settings(task).cpus;
  return std::max(estimate_max_disk_bytes(job, task).value_or(guess_bytes), 2 * job.get_row(task).min_disk_bytes) +
         get_sandbox_input_bytes(job, task);
}

uint64_t get_reservation_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  const uint64_t bytes = estimate_attempt_bytes(job, task, worker);
  if (!worker.has_small_disk || estimate_max_disk_bytes(job, task)) return bytes;
  const uint64_t replica_bytes = count_input_bytes(job, task) - get_sandbox_input_bytes(job, task);
  return std::max(bytes, worker.capacity_bytes - std::min(worker.capacity_bytes, replica_bytes));
}

uint64_t estimate_free_bytes(const State& state, const WorkerEntry& worker) {
  uint64_t free_bytes = worker.get_free_bytes();
  if (worker.guessed_attempt_count == 0) return free_bytes;
  for (const auto& [key, attempt] : worker.attempts) {
    if (!attempt.is_guessed) continue;
    const uint64_t bytes = estimate_max_disk_bytes(state.get_job(key), get_index(key)).value_or(0);
    free_bytes -= std::min(free_bytes, bytes - std::min(bytes, attempt.reserved_bytes));
  }
  return free_bytes;
}

}  // namespace handoff
