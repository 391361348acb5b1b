#include "scheduler/core/admission.h"

#include "scheduler/core/booking.h"

namespace handoff {
namespace {

// Returns the most further space that the job needs up to the task of `rank`.
int64_t get_need_bytes(Job& job, size_t rank) { return job.booking.profile.get_peak(2 * rank); }

bool leaves_space_for_unknown_sizes(const State& state, const Job& job, TaskIndex task, int64_t bytes) {
  const AdmissionState& admission = state.admission;
  const int64_t ahead_bytes =
      admission.held_bytes - job.booking.in_order_bytes + (job.get_rank(task) == job.booking.front_rank ? 0 : bytes);
  return !job.booking.has_unhinted_task || ahead_bytes <= admission.capacity_bytes - admission.largest_disk_bytes / 2;
}

}  // namespace

void measure_pool(State& state) {
  AdmissionState& admission = state.admission;
  admission.max_output_bytes = 0;
  for (const auto& [need_bytes, id] : get_started_jobs(state)) {
    admission.max_output_bytes = std::max(admission.max_output_bytes, state.live_jobs.at(id)->booking.max_output_bytes);
  }
  // Keeps the sum within int64_t, whatever a worker says.
  constexpr uint64_t kMaxDiskBytes = uint64_t{1} << 48;
  uint64_t packed_bytes = 0;
  uint64_t largest_bytes = 0;
  int64_t worker_count = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!worker.keeps_replicas()) continue;
    const uint64_t disk_bytes = std::min(worker.capacity_bytes, kMaxDiskBytes);
    packed_bytes += disk_bytes - std::min(disk_bytes, admission.max_output_bytes);
    largest_bytes = std::max(largest_bytes, disk_bytes);
    ++worker_count;
  }
  admission.capacity_bytes = static_cast<int64_t>(std::max(packed_bytes, largest_bytes));
  admission.largest_disk_bytes = static_cast<int64_t>(largest_bytes);
  const int64_t copy_count = worker_count == 1 ? 1 : 2;
  if (std::exchange(admission.copy_count, copy_count) == copy_count) return;
  for (const Job* job : state.list_live_jobs()) admission.outdated_profiles.insert(job->get_id());
}

const absl::btree_set<std::pair<int64_t, JobId>>& get_started_jobs(State& state) {
  AdmissionState& admission = state.admission;
  for (const JobId id : std::exchange(admission.dirty_jobs, {})) {
    Job* job = state.find_live_job(id);
    if (job == nullptr) continue;
    DiskBooking& booking = job->booking;
    booking.is_dirty = false;
    admission.started_jobs.erase({booking.listed_need_bytes, id});
    booking.listed_need_bytes = booking.held_bytes > 0 ? get_need_bytes(*job, job->tasks.size()) : -1;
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
  const bool is_front = job.get_rank(task) == job.booking.front_rank;
  if (is_front && admission.held_bytes == job.booking.held_bytes) return true;
  if (!leaves_space_for_unknown_sizes(state, job, task, bytes)) return false;
  int64_t free_bytes = admission.capacity_bytes - admission.held_bytes;
  if (admission.future_bytes <= free_bytes) return true;

  const int64_t need_bytes = get_need_bytes(job, job.tasks.size());
  bool is_first = true;
  for (const auto& [other_need_bytes, id] : get_started_jobs(state)) {
    if (id == job.get_id() || need_bytes + bytes <= free_bytes) break;
    if (other_need_bytes + bytes > free_bytes) return false;
    free_bytes += state.live_jobs.at(id)->booking.held_bytes;
    is_first = false;
  }
  // Later tasks would have found these bytes allocated anyway.
  return (is_front && is_first) || get_need_bytes(job, job.get_rank(task)) + bytes <= free_bytes;
}

bool is_commit_admitted(const State& state, const Job& job, TaskIndex task, uint64_t output_bytes) {
  const int64_t copy_count = job.get_booked_copy_count(task);
  const int64_t excess_bytes = static_cast<int64_t>(output_bytes) * copy_count - get_booked_bytes(job, task);
  return excess_bytes <= 0 || job.get_rank(task) == job.booking.front_rank || state.is_in_grace_period() ||
         leaves_space_for_unknown_sizes(state, job, task, excess_bytes);
}

uint64_t get_sandbox_input_bytes(const Job& job, TaskIndex task) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.get_inputs(task)) {
    if (job.copies_inputs(task) || job.get_object_row(input).is_directory) bytes += job.get_size(input);
  }
  return bytes;
}

uint64_t get_reservation_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  // Without an estimate, the tasks that can run at once share half of the disk, or less if little is free.
  const uint64_t guess_bytes = std::max(worker.get_free_bytes(), worker.capacity_bytes / 4) / 2 /
                               std::max(worker.cpus, 1U) * job.graph->get_settings(task).cpus;
  return std::max(estimate_max_disk_bytes(job, task).value_or(guess_bytes), 2 * job.tasks[task].min_disk_bytes) +
         get_sandbox_input_bytes(job, task);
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
