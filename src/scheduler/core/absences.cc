// For one absence timeout after a worker has crashed or been cut off, or until the scheduler restarts, new jobs count
// its disk as seen, and no deadlock of several jobs fails one. If its disk was the largest, a task with rerun=never
// that it could run gets its whole hint. A submit is accepted if its [files] fit that disk or an absent worker's.
//
// A worker that left before a submit cannot have files of that job, and so suspends none of its timeouts.
#include "scheduler/core/absences.h"

#include "scheduler/core/health.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replaceability.h"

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

bool is_absent(const WorkerEntry& worker) { return !worker.is_live() && worker.record.is_absent(); }

// Returns the largest --disk-limit of the workers in `indexes` that satisfy `is_counted`, or 0.
uint64_t find_largest_limit(const State& state, const auto& indexes, const auto& is_counted) {
  uint64_t bytes = 0;
  for (const WorkerIndex index : indexes) {
    const WorkerEntry& worker = state.get_worker(index);
    if (is_counted(worker)) bytes = std::max(bytes, worker.configured_capacity_bytes);
  }
  return bytes;
}

// The replicas of a worker that left before the job's takeover have the ids of an earlier job.
bool is_inventory_known(const WorkerEntry& worker, const Departure& departure, const Job& job) {
  return departure.inventory_at != 0 && job.get_id() < worker.record.first_unknown_job();
}

bool may_have_object(const WorkerEntry& worker, const Departure& departure, const Job& job, Key key) {
  return may_have_job_replicas(worker, job) &&
         (!is_inventory_known(worker, departure, job) || std::ranges::binary_search(departure.irreplaceable_keys, key));
}

// Returns the sorted replicas of `worker` that may be irreplaceable, even if no peer can reach them.
std::vector<Key> list_irreplaceable_keys(const State& state, const WorkerEntry& worker) {
  std::vector<Key> keys = worker.health.unreachable_replicas;
  for (const auto& [key, replica] : worker.replicas) {
    if (replica.is_present()) keys.push_back(key);
  }
  std::erase_if(keys, [&](Key key) {
    const Job* job = state.find_live_job(get_job_id(key));
    return job == nullptr || !may_be_irreplaceable(*job, get_index(key));
  });
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

void record_departure(State& state, const WorkerEntry& worker, bool is_drained) {
  const bool is_unreported = worker.session == SessionState::kAwaited;
  std::vector<Key> keys = list_irreplaceable_keys(state, worker);
  const bool has_replicas =
      is_unreported || (is_drained ? worker.leaves_with_replicas : !worker.replicas.empty() || !keys.empty());
  const bool keeps_directory = !worker.record.is_replaced() && !worker.record.is_ephemeral();
  const bool is_expected = keeps_directory && (is_unreported || worker.is_restart_expected() ||
                                               (worker.record.is_draining() && has_replicas));
  // Nobody restarts a worker of a local run.
  const bool may_return_with_keys = !keys.empty() && !state.options.has_fixed_workers;
  update_worker_record(state, worker, [&](pb::WorkerRecord& record) {
    record.set_is_absent(is_expected);
    record.set_may_have_replicas(keeps_directory && has_replicas && (is_expected || may_return_with_keys));
    if (!is_unreported) record.set_first_unknown_job(get_next_job_id(state));
  });
  state.departures.erase(worker.index);
  // Another worker of the same size may replace one whose directory is deleted.
  if (!is_expected && !worker.record.is_ephemeral() && (is_drained || worker.record.is_draining())) return;
  // The other replicas of an unreachable worker are not listed.
  state.departures[worker.index] = {get_absence_timeout(state.options),
                                    worker.is_unreachable() || is_unreported ? 0 : worker.last_heard_at,
                                    std::move(keys)};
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
  const std::vector neighbors(state.workers_by_location.lower_bound({location_id, 0}),
                              state.workers_by_location.upper_bound({location_id, kNone}));
  for (const WorkerIndex index : neighbors | std::views::values) {
    const WorkerEntry* other = &state.get_worker(index);
    if (other == &worker || other->record.location_id() != location_id || other->record.is_replaced() ||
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
    if (!worker->is_live() && (worker->record.is_absent() || worker->record.may_have_replicas()))
      state.departures[worker->index] = {get_absence_timeout(state.options)};
  }
}

void expire_absences(State& state) {
  const TimeUs elapsed_us = state.was_paused() || !state.hears_workers() ? 0 : state.now - state.last_tick_at;
  state.wait_clock_us += elapsed_us;
  absl::erase_if(state.unreadable_replicas,
                 [&](const auto& entry) { return entry.second.awaited_until <= state.wait_clock_us; });
  for (Departure& departure : state.departures | std::views::values) departure.remaining_us -= elapsed_us;
  absl::erase_if(state.departures, [&](const auto& entry) {
    const WorkerEntry& worker = state.get_worker(entry.first);
    if (entry.second.remaining_us > 0 && !worker.is_live() && !worker.record.is_replaced()) return false;
    if (!worker.record.is_absent() && !worker.record.may_have_replicas()) return true;
    if (!worker.is_live()) state.log_line(fmt::format("worker {} is no longer expected to return", worker.get_name()));
    update_worker_record(state, worker, [](pb::WorkerRecord& record) {
      record.set_is_absent(false);
      record.set_may_have_replicas(false);
    });
    return true;
  });
}

std::vector<std::string> list_absent_workers(const State& state) {
  std::vector<std::string> names;
  for (const WorkerIndex index : state.departures | std::views::keys) {
    if (is_absent(state.get_worker(index))) names.push_back(state.get_worker(index).get_name());
  }
  return names;
}

bool has_absent_worker(const State& state) {
  return std::ranges::any_of(state.departures,
                             [&](const auto& entry) { return is_absent(state.get_worker(entry.first)); });
}

const WorkerEntry* find_unlisted_holder(const State& state, const Job& job, ObjectIndex output) {
  const Key key = job.get_key(output);
  for (const WorkerIndex index : state.live_workers) {
    if (std::ranges::binary_search(state.get_worker(index).health.unreachable_replicas, key))
      return &state.get_worker(index);
  }
  for (const auto& [index, departure] : state.departures) {
    if (may_have_object(state.get_worker(index), departure, job, key)) return &state.get_worker(index);
  }
  return nullptr;
}

std::optional<TimeUs> find_oldest_absent_inventory(const State& state, const Job& job) {
  std::optional<TimeUs> time;
  for (const auto& [index, departure] : state.departures) {
    if (is_absent(state.get_worker(index)) && may_have_job_replicas(state.get_worker(index), job))
      time = std::min(time.value_or(departure.inventory_at), departure.inventory_at);
  }
  return time;
}

bool has_unknown_inventory(const State& state, const Job& job) {
  return std::ranges::any_of(state.departures, [&](const auto& entry) {
    const WorkerEntry& worker = state.get_worker(entry.first);
    return !is_absent(worker) && may_have_job_replicas(worker, job) && !is_inventory_known(worker, entry.second, job);
  });
}

bool find_awaited_object(const State& state, const Job& job, absl::FunctionRef<bool(ObjectIndex)> is_match) {
  for (const auto& [index, departure] : state.departures) {
    if (!may_have_job_replicas(state.get_worker(index), job)) continue;
    const auto keys = std::ranges::equal_range(departure.irreplaceable_keys, job.get_id(), {}, get_job_id);
    if (std::ranges::any_of(keys, is_match, get_index)) return true;
  }
  return std::any_of(state.unreadable_replicas.lower_bound(job.get_key(0)),
                     state.unreadable_replicas.upper_bound(job.get_key(kNone)),
                     [&](const auto& entry) { return is_match(get_index(entry.first)); });
}

bool may_regain_lost_object(const State& state, const Job& job) {
  const auto has_unreachable_replica = [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    const auto keys = std::ranges::equal_range(worker.health.unreachable_replicas, job.get_id(), {}, get_job_id);
    const auto is_awaited = [&](ObjectIndex object) {
      return job.is_lost(object) && job.can_recompute(object) && is_unreachable_replica_awaited(worker, job, object);
    };
    return std::ranges::any_of(keys, is_awaited, get_index);
  };
  return find_oldest_absent_inventory(state, job) || has_unknown_inventory(state, job) ||
         std::ranges::any_of(state.live_workers, has_unreachable_replica) ||
         find_awaited_object(state, job, [&](ObjectIndex object) { return job.is_lost(object); });
}

bool has_departed_holder(const State& state) {
  return std::ranges::any_of(state.departures | std::views::keys,
                             [&](WorkerIndex index) { return state.get_worker(index).record.may_have_replicas(); });
}

TimeUs get_remaining_absence(const State& state, const Job& job, Key key) {
  const auto missing_since = state.missing_since.find(key);
  if (missing_since == state.missing_since.end()) return 0;
  const bool is_saved = job.get_row(job.graph->get_producer(get_index(key))).has_committed();
  const auto unreadable = state.unreadable_replicas.find(key);
  TimeUs remaining_us = is_saved && unreadable != state.unreadable_replicas.end()
                            ? unreadable->second.awaited_until - state.wait_clock_us
                            : 0;
  for (const auto& [index, departure] : state.departures) {
    const WorkerEntry& worker = state.get_worker(index);
    if (is_absent(worker) ? may_have_job_replicas(worker, job) && missing_since->second >= departure.inventory_at
                          : is_saved && may_have_object(worker, departure, job, key))
      remaining_us = std::max(remaining_us, departure.remaining_us);
  }
  return remaining_us;
}

uint64_t get_largest_departed_disk_bytes(const State& state) {
  return find_largest_limit(state, state.departures | std::views::keys, std::not_fn(&WorkerEntry::is_live));
}

bool has_larger_lost_disk(const State& state, const Demand& demand) {
  const auto is_lost = [&](const WorkerEntry& worker) { return !worker.is_live() && worker.can_fit(demand); };
  const auto is_remaining = [&](const WorkerEntry& worker) {
    return worker.keeps_replicas() && worker.can_fit(demand);
  };
  return find_largest_limit(state, state.departures | std::views::keys, is_lost) >
         find_largest_limit(state, state.live_workers, is_remaining);
}

}  // namespace handoff
