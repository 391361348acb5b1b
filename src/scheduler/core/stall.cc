#include "scheduler/core/stall.h"

#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/health.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/shortage.h"
#include "scheduler/core/storage_orders.h"
#include "scheduler/core/stored_copies.h"

namespace handoff {
namespace {

// The policy may be about to act, as after a retraction.
constexpr TimeUs kPolicyDelayUs = 40 * kMillisecond;
// These bound the search beyond the first open task of the first job, which is the one that admission guarantees.
constexpr size_t kMaxJobCount = 8;
constexpr size_t kMaxTaskCount = 8;
constexpr size_t kMaxWorkerCount = 4;

bool has_unprocessed_objects(const State& state) {
  return state.may_have_unprocessed_loss() || !state.worklists.released_objects.empty() ||
         !state.worklists.underreplicated_objects.empty() || !state.worklists.undecided_tasks.empty();
}

// Whether the downloads that the search has started for `job` on `worker` have ended. Beside running jobs, it cannot
// wait for the whole cluster.
bool has_step_ended(const State& state, const Job& job, const WorkerEntry& worker) {
  return !has_unprocessed_objects(state) &&
         (state.stall.is_concurrent
              ? job.activity_count == 0 && worker.outgoing.transfer_count == 0 && worker.storage.orders.empty()
              : state.activity_count == 0);
}

bool is_inactive(const State& state, const Job& job) {
  return job.activity_count == 0 && state.now - job.stall.last_active_at >= state.options.lease_us / 2;
}

bool can_run_on(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  const Demand demand = job.get_demand(task);
  return state.can_take_replicas(worker) && worker.can_fit(demand) && worker.can_take_attempt() &&
         worker.used_slots + worker.count_slots(demand) <= worker.cpus &&
         worker.has_resources(demand, worker.used_resources);
}

// Whether a required copy has a target, and waits only for its next retry.
bool awaits_copy_retry(State& state) {
  return std::ranges::any_of(state.worklists.copy_retries, [&](Key key) {
    const Job* job = state.find_live_job(get_job_id(key));
    const ObjectIndex object = get_index(key);
    return job != nullptr && job->objects[object].present_count > 0 && is_retained(*job, object) &&
           !job->storage.writes.contains({StorageKind::kCopy, object}) && has_free_copy_target(state, *job, object) &&
           !is_copy_deferred(state, *job, object);
  });
}

bool holds_space_during_delay(const Job* job) { return job->delayed_task_count > 0 && job->booking.held_bytes > 0; }

// What a stall may do, given the events that may still end it.
struct StallRules {
  bool may_overcommit = false;       // A task may start with less than its estimate.
  bool may_force = false;            // Any task may start without admission.
  bool awaits_collector = false;     // Only uncollected results rule out `may_force`.
  std::optional<TimeUs> timeout_us;  // After this long, the steps of shortage.h apply.
  bool may_fail = false;             // They include the last one.
};

StallRules get_stall_rules(const State& state) {
  const auto is_usable = [&](WorkerIndex index) { return state.is_usable(state.get_worker(index)); };
  if (std::ranges::none_of(state.live_workers, is_usable)) return {};
  StallRules rules = {.may_overcommit = true,
                      .may_force = !state.stall.is_concurrent,
                      .timeout_us = state.options.lease_us / 2,
                      .may_fail = !has_absent_worker(state)};
  // A delayed task may free space.
  bool is_stable = std::ranges::none_of(state.live_jobs | std::views::values, holds_space_during_delay);
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    const bool is_excluded = worker.health.exclusion != Exclusion::kNone;
    // The other workers do not wait out a long exclusion.
    if (has_stuck_cleanup(worker) ||
        (is_excluded && worker.health.excluded_until > state.now + 4 * state.options.lease_us)) {
      rules.may_fail = false;
      continue;
    }
    if (!state.is_source(worker) || is_excluded) return {};
    if (worker.record.is_draining() && worker.is_stopping()) is_stable = false;
    // Something else fills its file system, which may pass.
    if (worker.capacity_bytes < worker.configured_capacity_bytes) rules.timeout_us = 30 * state.options.lease_us;
  }
  for (const Job* job : state.live_jobs | std::views::values) {
    if (job->collectable_results.empty() || job->activity_count > 0) continue;
    // An export that could run would make its job active. So it is failing, or waits for the rerun of another result.
    if (job->exports_results() && !awaits_storage(*job)) continue;
    if (!job->exports_results() && job->has_collector(state.now) && !is_streak_active(state, job->delivery_failures))
      return {};
    rules.awaits_collector |= std::exchange(rules.may_force, false);
  }
  if (std::ranges::any_of(state.missing_objects, [&](const auto& entry) { return entry.second > state.now; }))
    rules.may_force = rules.awaits_collector = is_stable = false;
  if (!is_stable) rules.timeout_us.reset();
  return rules;
}

// Whether a worker would have the space for the ready `task` once the running jobs have released theirs. Without
// `counts_running_jobs`, the space must be free now.
bool has_space_after_other_jobs(State& state, const Job& job, TaskIndex task, bool counts_running_jobs) {
  constexpr size_t kMaxScannedCount = 32;
  size_t scanned_count = 0;
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!state.is_usable(worker) || !worker.can_fit(job.get_demand(task))) return false;
    state.metrics.lookup_count += job.get_inputs(task).size();
    const uint64_t needed_bytes = count_absent_bytes(job, task, worker) + estimate_attempt_bytes(job, task, worker);
    uint64_t free_bytes = worker.get_free_bytes();
    if (counts_running_jobs && free_bytes < needed_bytes && needed_bytes <= worker.capacity_bytes &&
        scanned_count++ < kMaxScannedCount) {
      state.metrics.lookup_count += worker.replicas.size();
      for (const auto& [key, attempt] : worker.attempts) free_bytes += attempt.reserved_bytes;
      for (const auto& [key, replica] : worker.replicas)
        free_bytes += is_inactive(state, state.get_job(key)) ? 0 : replica.size_bytes;
    }
    return free_bytes >= needed_bytes;
  });
}

bool is_front_admitted(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return job.tasks[front].is_ready && fits_any_worker(state, job, front) &&
         is_admitted(state, job, front, get_booked_bytes(job, front));
}

// Whether the running jobs hold and will need under 1% of the largest disk, so that admission has nothing to protect.
bool are_running_jobs_small(const State& state) {
  int64_t bytes = 0;
  for (const Job* job : state.live_jobs | std::views::values)
    bytes += job->assigned_cpus > 0 ? job->booking.held_bytes + job->booking.future_bytes : 0;
  return bytes <= state.admission.largest_disk_bytes / 100;
}

// Whether the job has a free slot, and lacks space that no running job is going to release.
bool is_blocked_beside_running_jobs(State& state, Job& job) {
  if (!waits_for_space(state, job)) return false;
  const TaskIndex front = get_front_task(job);
  if (!job.tasks[front].is_ready) return are_running_jobs_small(state);
  const auto has_slot = [&](WorkerIndex index) { return can_run_on(state, job, front, state.get_worker(index)); };
  if (!is_front_admitted(state, job))
    return job.booking.held_bytes > 0 && are_running_jobs_small(state) &&
           std::ranges::any_of(state.live_workers, has_slot);
  return !has_space_after_other_jobs(state, job, front, /*counts_running_jobs=*/true) &&
         std::ranges::any_of(state.live_workers, has_slot);
}

// Returns the jobs that the search covers: those that admission lets go on come first, and then those that hold the
// most. A search that has failed is long, so its job comes last.
std::vector<Job*> list_stalled_jobs(State& state) {
  std::vector<std::tuple<bool, bool, int64_t, JobId>> order;
  for (Job* job : state.list_live_jobs()) {
    if (job->counts.open_task_count == 0 || job->is_stopped) continue;
    // The search's own downloads make its job active.
    const bool is_stalled = job->activity_count == 0 && (is_inactive(state, *job) || !job->stall.note.empty());
    if (state.stall.is_concurrent && !(is_stalled && is_blocked_beside_running_jobs(state, *job))) continue;
    order.emplace_back(job->stall.has_failed_search, !is_front_admitted(state, *job), -job->booking.held_bytes,
                       job->get_id());
  }
  std::ranges::sort(order);
  std::vector<Job*> jobs;
  for (const auto& [has_failed, is_blocked, order_bytes, id] : order) jobs.push_back(state.live_jobs.at(id));
  return jobs;
}

// Adds the workers on which a copy of `output` would help to save it.
void add_copy_candidates(State& state, const Job& job, ObjectIndex output) {
  for (const WorkerIndex index : list_copy_targets(state, job, output, kMaxWorkerCount))
    state.stall.candidates.emplace_back(job.get_key(job.graph->get_producer(output)), index);
}

void add_candidates(State& state, const Job& job, TaskIndex task) {
  const uint64_t input_bytes = count_input_bytes(job, task);
  std::vector<std::tuple<bool, bool, int64_t, WorkerIndex>> order;
  const WorkerEntry* largest = nullptr;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!can_run_on(state, job, task, worker) ||
        input_bytes + job.get_row(task).min_disk_bytes > worker.capacity_bytes) {
      continue;
    }
    order.emplace_back(input_bytes + get_booked_bytes(job, task) > worker.capacity_bytes,
                       index == job.tasks[task].failed_worker,
                       worker.used_bytes + count_absent_bytes(job, task, worker) - worker.capacity_bytes, index);
    if (largest == nullptr || worker.capacity_bytes > largest->capacity_bytes) largest = &worker;
  }
  std::ranges::sort(order);
  for (const auto& [is_small, has_failed, shortfall_bytes, index] : order | std::views::take(kMaxWorkerCount)) {
    state.stall.candidates.emplace_back(job.get_key(task), index);
  }
  if (order.size() > kMaxWorkerCount) state.stall.candidates.emplace_back(job.get_key(task), largest->index);
}

// The estimates of admission may be wrong, so tasks that it refuses are candidates too, as far as `rules` allow.
void list_candidates(State& state, const StallRules& rules) {
  std::vector<Job*> jobs = list_stalled_jobs(state);
  // Uncollected results are no reason to keep space free for a job that waits for a larger worker.
  const auto is_started = [&](const Job* job) {
    const TaskIndex front = get_front_task(*job);
    const bool lacks_worker = job->tasks[front].is_ready && !fits_any_worker(state, *job, front);
    return job->booking.held_bytes > 0 && !(rules.awaits_collector && lacks_worker);
  };
  const auto started_count = std::ranges::count_if(jobs, is_started);
  bool ignores_admission = rules.may_force || (rules.awaits_collector && is_collection_useless(state));
  // A job that waits for a retry delay keeps the space that admission has booked for it.
  ignores_admission &= std::ranges::none_of(jobs, holds_space_during_delay);
  state.stall.is_forcing = ignores_admission;
  for (Job* job : jobs | std::views::take(kMaxJobCount)) {
    if (const std::optional<ObjectIndex> output = find_blocked_output(state, *job); output && rules.may_overcommit)
      add_copy_candidates(state, *job, *output);
  }
  std::erase_if(jobs, [](const Job* job) { return job->ready_task_count == 0; });
  for (Job* job : jobs | std::views::take(kMaxJobCount)) {
    // A task that is started ahead of a blocked save could only take more of the space that its copy needs.
    const bool is_forced =
        state.stall.is_forcing && waits_for_space(state, *job) && job->tasks[get_front_task(*job)].is_ready;
    // A job with hints keeps its order while another job holds space, because that job may fail and release it. So does
    // one with outputs that only the disks can keep: those could block its first task for ever.
    const bool relies_on_order = !job->booking.has_unhinted_task || (job->booking.has_never_task && !job->has_store());
    const bool keeps_order = relies_on_order && job->booking.held_bytes < state.admission.held_bytes;
    // In its serial order, the only job that needs further space takes none that another could miss.
    const bool is_alone = rules.may_overcommit && started_count == (is_started(job) ? 1 : 0);
    size_t count = 0;
    for (uint32_t rank = job->booking.front_rank; rank < job->tasks.size(); ++rank) {
      const TaskIndex task = job->plan->task_order[rank];
      if (!job->tasks[task].is_ready) continue;
      const bool may_start = rank == job->booking.front_rank ? is_forced || is_alone : is_forced && !keeps_order;
      if (fits_any_worker(state, *job, task) &&
          (may_start || is_admitted(state, *job, task, get_booked_bytes(*job, task)))) {
        add_candidates(state, *job, task);
      }
      if (++count == std::min<size_t>(kMaxTaskCount, job->ready_task_count) || state.stall.is_concurrent) break;
    }
  }
}

// Starts durable downloads of the inputs that fit. Returns whether it started any.
bool fetch_inputs(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  bool has_started = false;
  for (const ObjectIndex input : job.get_inputs(task)) {
    const ReplicaState replica_state = worker.get_replica_state(job.get_key(input));
    if (replica_state > ReplicaState::kIncoming) continue;
    if (replica_state == ReplicaState::kAbsent && job.get_size(input) > worker.get_free_bytes()) continue;
    const WorkerIndex source = choose_any_source(state, job, input, worker);
    state.stall.has_waited |= source == kNone;
    if (source == kNone) continue;
    start_download(state, job, input, worker, source, true);
    has_started = true;
    if (!worker.is_window_open(worker.incoming)) break;
  }
  return has_started;
}

// Frees space on `worker` at once where that costs little, and otherwise starts to make its replicas redundant, unless
// their eviction costs at most `max_cost`. Its copies of the task's inputs become durable, so that other workers can
// drop theirs.
void move_replicas(State& state, WorkerEntry& worker, std::span<const Key> input_keys, uint64_t needed_bytes,
                   EvictionCost max_cost) {
  uint64_t moving_bytes = 0;
  std::vector<Key> keys = worker.list_replicas();
  worker.sort_largest_first(keys);
  for (const Key key : keys) {
    Job& job = state.get_job(key);
    const ObjectIndex object = get_index(key);
    if (std::ranges::binary_search(input_keys, key)) {
      if (worker.get_replica_state(key) == ReplicaState::kCache) promote_replica(state, job, object, worker);
      continue;
    }
    // The policy may be about to use the replicas of a running job, and would fetch them again.
    if (worker.get_free_bytes() + moving_bytes >= needed_bytes || job.assigned_cpus > 0) continue;
    const std::optional<EvictionCost> cost = get_eviction_cost(state, job, object, worker);
    if (cost == EvictionCost::kNone) {
      evict_replica(state, job, object, worker);
    } else if ((cost && *cost <= max_cost) || add_durable_copy(state, job, object, worker.index, max_cost)) {
      moving_bytes += job.get_size(object);
    }
  }
}

// Returns the least space with which `task` may start.
uint64_t get_min_attempt_bytes(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker,
                               const StallRules& rules) {
  if (!rules.may_overcommit) return estimate_attempt_bytes(job, task, worker);
  const uint64_t hint_bytes = job.graph->get_settings(task).disk_hint_bytes;
  // A kill for space would repeat a task with rerun=never. So it is not tried on less space before the store is, nor
  // while a worker with more may return, nor if its job would wait for space instead of failing.
  if (!job.can_rerun(task)) {
    if (job.has_store() && !job.stall.may_spill && hint_bytes == 0 && estimate_max_disk_bytes(job, task))
      return estimate_attempt_bytes(job, task, worker);
    const bool may_wait =
        has_absent_worker(state) || has_larger_lost_disk(state, job.get_demand(task)) ||
        (std::cmp_less_equal(count_input_bytes(job, task) + hint_bytes, state.admission.largest_limit_bytes) &&
         must_keep_outputs(state, job));
    if (may_wait) return std::max(job.get_row(task).min_disk_bytes, hint_bytes) + get_sandbox_input_bytes(job, task);
  }
  const bool ignores_hint = (job.stall.may_undercut_hints && state.stall.is_last_resort) ||
                            (!has_absent_worker(state) && std::cmp_greater(count_input_bytes(job, task) + hint_bytes,
                                                                           state.admission.largest_limit_bytes));
  return std::max(job.get_row(task).min_disk_bytes, ignores_hint ? 0 : hint_bytes) + get_sandbox_input_bytes(job, task);
}

// Returns the highest cost of the evictions for `job`.
EvictionCost get_max_cost(const State& state, const Job& job, const StallRules& rules) {
  return state.stall.is_last_resort && rules.timeout_us && job.stall.exhausted_at != 0 ? EvictionCost::kRollbackInput
                                                                                       : EvictionCost::kKeptLastCopy;
}

// Returns whether replicas are on their way to a store, after which `worker` is closer to having `needed_bytes` free.
bool spill_for_job(State& state, const Job& job, WorkerEntry& worker, uint64_t needed_bytes,
                   std::span<const Key> kept_keys) {
  return job.stall.may_spill && spill_replicas(state, worker, needed_bytes, kept_keys) > 0;
}

// Call after a spill. Returns whether it is under way. While the store fails, other candidates get their turn.
bool await_spill(State& state, const Job& job, const WorkerEntry& worker) {
  const bool has_ended = has_step_ended(state, job, worker);
  state.stall.has_waited |= has_ended;
  return !has_ended;
}

// Takes one step towards the space for a copy on `worker` that the saving front task of `job` needs. Returns false if
// there is none.
bool advance_save(State& state, Job& job, WorkerEntry& worker, const StallRules& rules) {
  const std::optional<ObjectIndex> output = find_blocked_output(state, job);
  if (!output) {
    state.stall.has_waited = true;
    return false;
  }
  state.stall.is_making_space = true;
  move_replicas(state, worker, {}, job.get_size(*output), get_max_cost(state, job, rules));
  if (!has_step_ended(state, job, worker)) return true;
  if (spill_for_job(state, job, worker, job.get_size(*output), {})) return await_spill(state, job, worker);
  state.stall.has_waited |= make_space(state, worker, job.get_size(*output), get_max_cost(state, job, rules));
  return false;
}

// Takes one step towards running `task` on `worker`. Returns false if there is none. Every step moves an input to the
// worker or another object away from it, so the steps end.
bool advance_candidate(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const StallRules& rules) {
  if (job.get_row(task).state == TaskState::kSaving) return advance_save(state, job, worker, rules);
  if (!job.tasks[task].is_ready || !can_run_on(state, job, task, worker)) {
    state.stall.has_waited = true;
    return false;
  }
  std::vector<Key> input_keys;
  for (const ObjectIndex input : job.get_inputs(task)) input_keys.push_back(job.get_key(input));
  std::ranges::sort(input_keys);
  const uint64_t absent_bytes = count_absent_bytes(job, task, worker);
  const uint64_t reservation_bytes = get_reservation_bytes(job, task, worker);
  if (!make_space(state, worker, absent_bytes + reservation_bytes, EvictionCost::kNone, input_keys)) {
    state.stall.is_making_space = true;
    move_replicas(state, worker, input_keys, absent_bytes + reservation_bytes, EvictionCost::kNone);
    if (!has_step_ended(state, job, worker)) return true;
    const EvictionCost max_cost = get_max_cost(state, job, rules);
    const uint64_t needed_bytes = absent_bytes + estimate_attempt_bytes(job, task, worker);
    if (!make_space(state, worker, needed_bytes, max_cost, input_keys)) {
      move_replicas(state, worker, input_keys, needed_bytes, max_cost);
      if (!has_step_ended(state, job, worker)) return true;
      if (spill_for_job(state, job, worker, needed_bytes, input_keys)) return await_spill(state, job, worker);
      if (fetch_inputs(state, job, task, worker)) return true;
      // Nothing more can be moved, so the task gets all the space that there is. Its estimate includes a margin.
      const int64_t bytes = count_obtainable_bytes(state, worker, max_cost, input_keys);
      if (std::cmp_less(bytes, absent_bytes + get_min_attempt_bytes(state, job, task, worker, rules))) return false;
      make_space(state, worker, bytes, max_cost, input_keys);
    }
  }
  if (!has_all_inputs(job, task, worker)) return fetch_inputs(state, job, task, worker);
  start_attempt(state, job, task, worker, std::min(reservation_bytes, worker.get_free_bytes()));
  worker.attempts.at(job.get_key(task)).is_forced = worker.record.is_draining();
  return true;
}

// Returns whether a step is under way.
bool advance_candidates(State& state, const StallRules& rules) {
  for (auto& candidates = state.stall.candidates; !candidates.empty(); candidates.pop_front()) {
    const auto [key, index] = candidates.front();
    Job& job = state.get_job(key);
    if (advance_candidate(state, job, get_index(key), state.get_worker(index), rules)) return true;
    job.stall.has_failed_search |= std::exchange(state.stall.is_making_space, false) && rules.may_overcommit;
  }
  return false;
}

bool has_last_resort(const State& state) {
  return !state.worklists.retained_objects.empty() ||
         std::ranges::any_of(state.live_jobs | std::views::values,
                             [](const Job* job) { return job->stall.may_undercut_hints; }) ||
         std::ranges::any_of(state.live_workers,
                             [&](WorkerIndex index) { return state.can_pause_drain(state.get_worker(index)); });
}

// Continues the search, and repeats it as a last resort if it fails. Returns whether a step is under way.
bool advance_search(State& state, const StallRules& rules) {
  StallState& stall = state.stall;
  if (stall.candidates.empty()) {
    stall.has_waited = false;
    stall.search_started_at = state.now;
    list_candidates(state, rules);
  }
  if (advance_candidates(state, rules)) return true;
  if (!stall.is_last_resort && rules.may_overcommit && !stall.has_waited && has_last_resort(state)) {
    stall.is_last_resort = true;
    list_candidates(state, rules);
    if (advance_candidates(state, rules)) return true;
  }
  stall.is_last_resort = false;
  return false;
}

// Sets the notes of the jobs that lack space, whatever the search may do about that.
void update_notes(State& state) {
  for (Job* job : state.list_live_jobs()) {
    JobStall& stall = job->stall;
    if (!is_inactive(state, *job) && stall.note.empty() && stall.exhausted_at == 0) continue;
    const auto has_space = [&] {
      const TaskIndex front = get_front_task(*job);
      return stall.exhausted_at == 0 && is_front_admitted(state, *job) &&
             has_space_after_other_jobs(state, *job, front, /*counts_running_jobs=*/false);
    };
    if (!waits_for_space(state, *job) || has_space()) {
      stall.note.clear();
      stall.exhausted_at = 0;
    } else {
      stall.note = describe_space_wait(state, *job);
    }
  }
}

bool has_running_job(const State& state) {
  return std::ranges::any_of(state.live_jobs | std::views::values,
                             [](const Job* job) { return job->assigned_cpus > 0; });
}

// Returns whether the search may take its next step now.
bool is_search_due(State& state) {
  StallState& stall = state.stall;
  const bool is_idle = state.activity_count == 0 && !has_unprocessed_objects(state);
  if (!is_idle || stall.idle_since == 0) stall.idle_since = is_idle ? state.now : 0;
  if (stall.is_concurrent && (is_idle || !stall.candidates.empty()) && !has_running_job(state)) stall = {};
  if (!stall.candidates.empty()) {
    const auto [key, index] = stall.candidates.front();
    return has_step_ended(state, state.get_job(key), state.get_worker(index)) &&
           (is_idle || state.now >= stall.next_search_at);
  }
  if (state.now < stall.next_search_at || has_unprocessed_objects(state)) return false;
  if (state.now < (is_idle ? stall.idle_since + kPolicyDelayUs : state.next_concurrent_search_at)) return false;
  stall.is_concurrent = !is_idle;
  state.next_concurrent_search_at = state.now + state.options.lease_us / 2;
  // Transfers end by themselves, so only a running task is a reason not to wait for an idle cluster.
  return is_idle || has_running_job(state);
}

// Applies the steps of shortage.h to the jobs whose searches have failed for `rules.timeout_us`. Returns whether one
// did. Sets `is_due` if no job has yet to reach that timeout.
bool escalate_stall(State& state, const StallRules& rules, bool& is_due) {
  std::vector<Job*> jobs = list_stalled_jobs(state);
  std::erase_if(jobs, [&](Job* job) { return !waits_for_space(state, *job); });
  is_due = rules.timeout_us.has_value();
  for (Job* job : jobs) {
    if (job->stall.exhausted_at == 0 || !rules.timeout_us) job->stall.exhausted_at = state.now;
    is_due &= state.now - job->stall.exhausted_at >= rules.timeout_us.value_or(0);
  }
  if (jobs.empty() || !is_due || !resolve_shortage(state, jobs, rules.may_fail)) return false;
  for (Job* job : state.live_jobs | std::views::values) job->stall.has_failed_search = false;
  return true;
}

}  // namespace

void resolve_stall(State& state) {
  StallState& stall = state.stall;
  if (state.now >= state.next_stall_note_at) {
    state.next_stall_note_at = state.now + state.options.lease_us / 4;
    update_notes(state);
  }
  if (state.live_jobs.empty() || !is_search_due(state)) return;
  stall.next_search_at = state.now + kPolicyDelayUs;
  if (!stall.is_concurrent && awaits_copy_retry(state)) return;
  const StallRules rules = get_stall_rules(state);
  if (stall.is_concurrent && stall.candidates.empty() && list_stalled_jobs(state).empty()) return;
  if (advance_search(state, rules) || !rules.may_overcommit || stall.has_waited) return;
  // A search that has failed is repeated rarely, because it moves objects back and forth.
  stall.next_search_at = state.now + state.options.lease_us / 2;
  stall.is_exhausted = true;
  bool is_due = false;
  if (escalate_stall(state, rules, is_due)) {
    stall = {};
    return;
  }
  update_notes(state);
  if (rules.timeout_us && !is_due) return;
  // The wait may be long, so the searches get about a tenth of its time.
  stall.next_search_at += std::min(10 * (state.now - stall.search_started_at), 30 * state.options.lease_us);
}

}  // namespace handoff
