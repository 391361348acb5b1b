#include "scheduler/core/commands.h"

#include "scheduler/core/attempts.h"
#include "scheduler/core/backups.h"
#include "scheduler/core/preloads.h"
#include "scheduler/core/recovery.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// A guessed reservation takes a share of what is free, and shows no need for space.
bool is_half_empty(const WorkerEntry& worker) {
  uint64_t used_bytes = worker.used_bytes;
  for (const auto& [key, attempt] : worker.attempts) used_bytes -= attempt.is_guessed ? attempt.reserved_bytes : 0;
  return used_bytes < worker.capacity_bytes / 2;
}

bool has_space(const State& state, const WorkerEntry& worker, uint64_t bytes) {
  return bytes <= estimate_free_bytes(state, worker) && worker.used_bytes <= worker.capacity_bytes;
}

}  // namespace

Job* Commands::find_task_job(Key task) const {
  Job* job = state_.find_live_job(get_job_id(task));
  return job != nullptr && get_index(task) < job->tasks.size() ? job : nullptr;
}

Job* Commands::find_object_job(Key object) const {
  Job* job = state_.find_live_job(get_job_id(object));
  return job != nullptr && get_index(object) < job->objects.size() ? job : nullptr;
}

WorkerEntry* Commands::find_worker(WorkerIndex index) const {
  return index < state_.workers.size() ? &state_.get_worker(index) : nullptr;
}

Refusal Commands::assign_task(Key task_key, WorkerIndex worker_index) {
  Job* job = find_task_job(task_key);
  WorkerEntry* worker = find_worker(worker_index);
  const TaskIndex task = get_index(task_key);
  if (job == nullptr || worker == nullptr || is_paused()) return Refusal::kInvalid;
  preload_assignment(*job, task, *worker);
  state_.metrics.lookup_count += job->get_inputs(task).size() + job->graph->get_output_count(task) / 2;
  if (job->tasks[task].is_ready) cancel_unneeded_rerun(state_, *job, task);
  if (!job->tasks[task].is_ready || !state_.is_usable(*worker) || !worker->can_fit(job->get_demand(task)))
    return Refusal::kInvalid;
  if (!worker->can_take_attempt() || (job->tasks[task].is_exclusive && worker->used_slots > 0))
    return Refusal::kInvalid;
  if (job->is_throttled(task)) return Refusal::kThrottled;
  if (!has_all_inputs(*job, task, *worker)) return Refusal::kMissingInput;
  if (!is_admitted(task_key)) return Refusal::kNotAdmitted;
  const uint64_t reserved_bytes = get_reservation_bytes(*job, task, *worker);
  if (!has_space(state_, *worker, reserved_bytes)) return Refusal::kNoSpace;
  start_attempt(state_, *job, task, *worker, reserved_bytes);
  return Refusal::kNone;
}

bool Commands::can_have_backup(Key task) const {
  const Job* job = find_task_job(task);
  return job != nullptr && handoff::can_have_backup(state_, *job, get_index(task));
}

// Admission books nothing for a backup. It holds its space only while another attempt runs, and so causes no stall.
Refusal Commands::assign_backup(Key task_key, WorkerIndex worker_index) {
  WorkerEntry* worker = find_worker(worker_index);
  if (worker == nullptr || is_paused() || !can_have_backup(task_key)) return Refusal::kInvalid;
  Job& job = state_.get_job(task_key);
  const TaskIndex task = get_index(task_key);
  if (!state_.is_usable(*worker) || !worker->can_fit(job.get_demand(task)) || !worker->can_take_attempt() ||
      worker->attempts.contains(task_key))
    return Refusal::kInvalid;
  if (job.is_throttled(task)) return Refusal::kThrottled;
  if (!has_all_inputs(job, task, *worker)) return Refusal::kMissingInput;
  const uint64_t reserved_bytes = get_reservation_bytes(job, task, *worker);
  if (!has_space(state_, *worker, reserved_bytes)) return Refusal::kNoSpace;
  start_backup(state_, job, task, *worker, reserved_bytes);
  return Refusal::kNone;
}

bool Commands::retract_task(Key task) {
  const Job* job = find_task_job(task);
  if (job == nullptr || job->get_row(get_index(task)).state != TaskState::kAssigned) return false;
  retract_attempt(state_, state_.get_worker(job->get_row(get_index(task)).worker), task);
  return true;
}

bool Commands::start_fetch(Key object, WorkerIndex worker_index, WorkerIndex source_index, bool is_durable) {
  Job* job = find_object_job(object);
  WorkerEntry* worker = find_worker(worker_index);
  const WorkerEntry* source = find_worker(source_index);
  if (job == nullptr || worker == nullptr || !state_.is_usable(*worker)) return false;
  const Object& entry = job->objects[get_index(object)];
  const bool has_source =
      source_index == kStoreSource
          ? can_download_stored_copy(state_, *job, get_index(object), *worker)
          : source != nullptr && entry.present_count > 0 && can_download(state_, object, *worker, *source);
  if (!has_source || !entry.is_needed()) return false;
  if (const Download* download = worker->find_download(object)) {
    if (download->source == kClientSource || download->source == source_index) return false;
    if (download->source != kNone) {
      // Each source gets twice the time of the previous one, so that some source gets to send.
      if ((state_.now - download->changed_at) >> download->switch_count < kMillisecond) return false;
      ++worker->downloads.at(object).switch_count;
    }
  } else if (is_paused() || worker->replicas.contains(object) ||
             job->get_size(get_index(object)) > estimate_free_bytes(state_, *worker)) {
    return false;
  }
  start_download(state_, *job, get_index(object), *worker, source_index, is_durable);
  return true;
}

bool Commands::start_probe(WorkerIndex worker_index, WorkerIndex source_index, uint64_t size_bytes,
                           TimeUs max_duration_us) {
  WorkerEntry* worker = find_worker(worker_index);
  const WorkerEntry* source = find_worker(source_index);
  if (worker == nullptr || source == nullptr || !worker->can_serve() || !source->can_serve()) return false;
  pb::Probe& probe = *state_.outbox.add_message(*worker)->mutable_probe();
  probe.set_source(source_index);
  probe.set_source_address(source->data_address);
  probe.set_size_bytes(size_bytes);
  probe.set_max_duration_us(max_duration_us);
  return true;
}

bool Commands::evict_replica(Key object, WorkerIndex worker_index) {
  WorkerEntry* worker = find_worker(worker_index);
  if (worker == nullptr || is_paused() || !worker->can_serve() || !worker->replicas.contains(object)) return false;
  Job& job = state_.get_job(object);
  const Download* download = worker->find_download(object);
  if (download != nullptr &&
      (download->source == kClientSource || (download->source != kNone && download->is_durable))) {
    return false;
  }
  const std::optional<EvictionCost> cost = get_eviction_cost(state_, job, get_index(object), *worker);
  if (!cost || *cost > EvictionCost::kKeptLastCopy) return false;
  if (job.objects[get_index(object)].reference_count == 0 && is_kept_for_takeover(job, get_index(object)) &&
      is_half_empty(*worker))
    return false;
  if (!state_.stall.evicted_replicas.emplace(object, worker_index).second) return false;
  handoff::evict_replica(state_, job, get_index(object), *worker);
  return true;
}

bool Commands::move_replica(Key object, WorkerIndex worker) {
  Job* job = find_object_job(object);
  if (job == nullptr || find_worker(worker) == nullptr || is_paused()) return false;
  const Object& entry = job->objects[get_index(object)];
  return entry.present_count > 0 && entry.is_needed() && !state_.stall.moved_replicas.contains({object, worker}) &&
         add_durable_copy(state_, *job, get_index(object), worker, EvictionCost::kNone) &&
         state_.stall.moved_replicas.emplace(object, worker).second;
}

bool Commands::store_object(Key object) {
  Job* job = find_object_job(object);
  const ObjectIndex index = get_index(object);
  if (job == nullptr || !job->has_store() || job->objects[index].present_count == 0 || !is_retained(*job, index) ||
      job->is_stored_durably(index) || job->get_size(index) < state_.lasting_spare_bytes)
    return false;
  job->storage.spills.insert(index);
  return request_stored_copy(state_, *job, index);
}

bool Commands::is_admitted(Key task, int64_t extra_bytes) {
  Job* job = find_task_job(task);
  return job != nullptr &&
         handoff::is_admitted(state_, *job, get_index(task), get_booked_bytes(*job, get_index(task)) + extra_bytes);
}

int64_t Commands::predict_held_bytes(Key task) {
  Job* job = find_task_job(task);
  if (job == nullptr) return 0;
  return state_.admission.held_bytes + job->booking.profile.get_sum(2 * size_t{job->get_rank(get_index(task))});
}

JobId Commands::find_leading_job() {
  const auto& jobs = get_started_jobs(state_);
  return jobs.empty() ? 0 : jobs.begin()->second;
}

}  // namespace handoff
