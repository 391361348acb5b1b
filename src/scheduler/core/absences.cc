#include "scheduler/core/absences.h"

#include "scheduler/core/journal.h"

namespace handoff {
namespace {

JobId get_next_job_id(const State& state) { return state.jobs.empty() ? 1 : state.jobs.rbegin()->first + 1; }

// Returns the lowest job id under which a worker may have a replica of `job`.
JobId find_oldest_job_id(const Job& job) {
  const pb::TakeoverRecord& takeover = job.journaled.takeover;
  JobId id = takeover.held_job() != 0 ? takeover.held_job() : job.get_id();
  for (const pb::TakeoverRecord& earlier : takeover.earlier_takeovers()) id = std::min(id, earlier.held_job());
  return id;
}

bool may_have_job_replicas(const WorkerEntry& worker, const Job& job) {
  return !worker.is_live() && worker.record.may_have_replicas() &&
         find_oldest_job_id(job) < worker.record.first_unknown_job();
}

// Returns the largest --disk-limit of the workers in `indexes` that satisfy `is_counted`, or 0.
uint64_t find_largest_limit(const State& state, const auto& indexes, const auto& is_counted) {
  uint64_t bytes = 0;
  for (const WorkerIndex index : indexes) {
    const WorkerEntry& worker = state.get_worker(index);
    if (is_counted(worker)) bytes = std::max(bytes, worker.configured_capacity_bytes);
  }
  return bytes;
}

}  // namespace

void record_departure(State& state, const WorkerEntry& worker, bool is_drained) {
  const bool is_unreported = worker.session == SessionState::kAwaited;
  const bool has_replicas = is_unreported || (is_drained ? worker.leaves_with_replicas : !worker.replicas.empty());
  const bool is_deleted = worker.record.is_ephemeral();
  const bool is_absent =
      !worker.record.is_replaced() && !is_deleted &&
      (is_unreported || worker.is_restart_expected() || (worker.record.is_draining() && has_replicas));
  update_worker_record(state, worker, [&](pb::WorkerRecord& record) {
    record.set_is_absent(is_absent);
    record.set_may_have_replicas(is_absent && has_replicas);
    if (!is_unreported) record.set_first_unknown_job(get_next_job_id(state));
  });
  state.absences.erase(worker.index);
  // Another worker of the same size may replace one whose directory is deleted.
  if (is_deleted || (!is_absent && !is_drained && !worker.record.is_draining()))
    state.lost_disk_timeouts_us[worker.index] = get_absence_timeout(state.options);
  if (!is_absent) return;
  std::vector<Key> replicas = worker.list_replicas();
  std::erase_if(replicas, [&](Key key) { return !worker.has_present_replica(key); });
  // The replicas of an unreachable worker are not listed.
  state.absences[worker.index] = {get_absence_timeout(state.options),
                                  worker.is_unreachable() || is_unreported ? 0 : worker.last_heard_at,
                                  std::move(replicas)};
}

void record_location(State& state, const WorkerEntry& worker, uint64_t location_id) {
  if (location_id == 0 || (worker.record.location_id() == location_id && !worker.record.is_replaced())) return;
  // The record of an earlier release has no location.
  const bool is_new = worker.record.session_epoch() == 0 || worker.record.is_replaced();
  update_worker_record(state, worker, [&](pb::WorkerRecord& record) {
    record.set_location_id(location_id);
    record.set_is_replaced(false);
  });
  if (!is_new) return;
  for (const auto& other : state.workers) {
    if (other.get() == &worker || other->record.location_id() != location_id || other->record.is_replaced() ||
        (other->connection != 0 && state.is_responsive(*other)))
      continue;
    update_worker_record(state, *other, [](pb::WorkerRecord& record) { record.set_is_replaced(true); });
  }
}

void restore_absences(State& state) {
  for (const auto& worker : state.workers) {
    if (worker->record.first_unknown_job() == 0) {
      update_worker_record(state, *worker, [&](pb::WorkerRecord& record) {
        record.set_first_unknown_job(get_next_job_id(state));
        if (record.is_live() || !record.is_draining() || record.is_drained() || state.live_jobs.empty()) return;
        record.set_is_absent(true);
        record.set_may_have_replicas(true);
      });
    }
    if (worker->record.is_absent() && !worker->is_live())
      state.absences[worker->index] = {get_absence_timeout(state.options)};
  }
}

void expire_absences(State& state) {
  const TimeUs elapsed_us = state.was_paused() || state.live_workers.empty() ? 0 : state.now - state.last_tick_at;
  for (TimeUs& timeout_us : state.lost_disk_timeouts_us | std::views::values) timeout_us -= elapsed_us;
  absl::erase_if(state.lost_disk_timeouts_us, [&](const auto& entry) {
    const WorkerEntry& worker = state.get_worker(entry.first);
    return entry.second <= 0 || worker.is_live() || worker.record.is_replaced();
  });
  for (auto entry = state.absences.begin(); entry != state.absences.end();) {
    const WorkerEntry& worker = state.get_worker(entry->first);
    entry->second.remaining_us -= elapsed_us;
    if (entry->second.remaining_us > 0 && !worker.is_live() && !worker.record.is_replaced()) {
      ++entry;
      continue;
    }
    if (!worker.is_live()) state.log_line(fmt::format("worker {} is no longer expected to return", worker.get_name()));
    update_worker_record(state, worker, [](pb::WorkerRecord& record) {
      record.set_is_absent(false);
      record.set_may_have_replicas(false);
    });
    entry = state.absences.erase(entry);
  }
}

std::vector<std::string> list_absent_workers(const State& state) {
  std::vector<std::string> names;
  for (const auto& [index, absence] : state.absences) {
    if (!state.get_worker(index).is_live()) names.push_back(state.get_worker(index).get_name());
  }
  return names;
}

bool has_absent_worker(const State& state) {
  return std::ranges::any_of(state.absences,
                             [&](const auto& entry) { return !state.get_worker(entry.first).is_live(); });
}

bool has_absent_holder(const State& state, const Job& job) {
  return find_oldest_absent_inventory(state, job).has_value();
}

bool may_have_absent_replica(const State& state, const Job& job, ObjectIndex object) {
  return std::ranges::any_of(state.absences, [&](const auto& entry) {
    const auto& [index, absence] = entry;
    const WorkerEntry& worker = state.get_worker(index);
    // The replicas of a worker that left before the job's takeover have the ids of an earlier job.
    const bool is_listed = absence.inventory_at != 0 && job.get_id() < worker.record.first_unknown_job();
    return may_have_job_replicas(worker, job) &&
           (!is_listed || std::ranges::binary_search(absence.replicas, job.get_key(object)));
  });
}

std::optional<TimeUs> find_oldest_absent_inventory(const State& state, const Job& job) {
  std::optional<TimeUs> time;
  for (const auto& [index, absence] : state.absences) {
    if (may_have_job_replicas(state.get_worker(index), job))
      time = std::min(time.value_or(absence.inventory_at), absence.inventory_at);
  }
  return time;
}

TimeUs get_remaining_absence(const State& state, const Job& job, Key key) {
  const auto missing_since = state.missing_since.find(key);
  if (missing_since == state.missing_since.end()) return 0;
  TimeUs remaining_us = 0;
  for (const auto& [index, absence] : state.absences) {
    if (may_have_job_replicas(state.get_worker(index), job) && missing_since->second >= absence.inventory_at)
      remaining_us = std::max(remaining_us, absence.remaining_us);
  }
  return remaining_us;
}

uint64_t get_largest_absent_disk_bytes(const State& state) {
  return find_largest_limit(state, state.absences | std::views::keys, std::not_fn(&WorkerEntry::is_live));
}

uint64_t get_largest_lost_disk_bytes(const State& state) {
  return find_largest_limit(state, state.lost_disk_timeouts_us | std::views::keys, std::not_fn(&WorkerEntry::is_live));
}

bool has_larger_lost_disk(const State& state, const Demand& demand) {
  const auto is_lost = [&](const WorkerEntry& worker) { return !worker.is_live() && worker.can_fit(demand); };
  const auto is_remaining = [&](const WorkerEntry& worker) {
    return worker.keeps_replicas() && worker.can_fit(demand);
  };
  return find_largest_limit(state, state.lost_disk_timeouts_us | std::views::keys, is_lost) >
         find_largest_limit(state, state.live_workers, is_remaining);
}

}  // namespace handoff
