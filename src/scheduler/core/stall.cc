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

bool is_cluster_idle(const State& state) {
  return state.activity_count == 0 && !state.may_have_unprocessed_loss() && state.worklists.released_objects.empty() &&
         state.worklists.underreplicated_objects.empty();
}

bool can_run_on(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return state.can_take_replicas(worker) && worker.can_fit(job.get_demand(task));
}

// Whether a required copy has a target, and waits only for its next retry.
bool awaits_copy_retry(State& state) {
  return std::ranges::any_of(state.worklists.copy_retries, [&](Key key) {
    const Job* job = state.find_live_job(get_job_id(key));
    const ObjectIndex object = get_index(key);
    return job != nullptr && job->objects[object].present_count > 0 && needs_durable_copies(state, *job, object) &&
           !has_required_copies(state, *job, object) && !job->storage.writes.contains({StorageKind::kCopy, object}) &&
           has_free_copy_target(state, *job, object) && !is_copy_deferred(state, *job, object);
  });
}

bool holds_space_during_delay(const Job* job) { return job->delayed_task_count > 0 && job->booking.held_bytes > 0; }

// What a stall may do, given the events that may still end it.
struct StallRules {
  bool may_overcommit = false;       // A task may start with less than its estimate.
  bool may_force = false;            // Any task may start without admission.
  bool awaits_collector = false;     // Only uncollected results rule out `may_force`.
  std::optional<TimeUs> timeout_us;  // After this long, jobs may give up copies.
  bool may_fail = false;             // After `timeout_us`, a job may also fail.
  // After this long, jobs may mirror although a worker is absent.
  std::optional<TimeUs> mirroring_timeout_us;
};

StallRules get_stall_rules(const State& state) {
  StallRules rules = {.may_overcommit = true, .may_force = true, .timeout_us = state.options.lease_us / 2};
  // A delayed task may free space, and an absent worker may return with its disk.
  bool is_stable = std::ranges::none_of(state.live_jobs | std::views::values, holds_space_during_delay);
  // Absences may overlap without end. So a stall waits for one absence timeout in all before jobs give up copies, and
  // for two before one fails.
  const TimeUs timeout_us = get_absence_timeout(state.options);
  const TimeUs waited_us = state.absence_wait_started_at == 0 ? 0 : state.now - state.absence_wait_started_at;
  rules.may_fail = !has_absent_worker(state) || (waited_us > 2 * timeout_us && !has_larger_absent_disk(state));
  rules.may_fail &= std::cmp_less_equal(get_largest_lost_disk_bytes(state), state.admission.largest_limit_bytes);
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (has_stuck_cleanup(worker)) {
      is_stable &= state.now - worker.health.first_excluded_at >= timeout_us;
      continue;
    }
    if (worker.health.exclusion != Exclusion::kNone &&
        worker.health.excluded_until > state.now + 4 * state.options.lease_us) {
      // The other workers do not wait out a long exclusion. As for an absent worker, jobs give up copies only later.
      is_stable &= state.now - worker.health.first_excluded_at >= timeout_us;
      rules.may_fail = false;
      continue;
    }
    if (!state.is_source(worker) || worker.health.exclusion != Exclusion::kNone) return {};
    if (worker.record.is_draining() && worker.is_stopping()) is_stable = false;
    // Something else fills its file system, which may pass.
    if (worker.capacity_bytes < worker.configured_capacity_bytes) rules.timeout_us = 30 * state.options.lease_us;
  }
  for (const Job* job : state.live_jobs | std::views::values) {
    is_stable &= !awaits_storage(*job);
    if (job->collectable_results.empty()) continue;
    if (job->has_collector(state.now)) return {};
    rules.may_force = false;
    rules.awaits_collector = true;
  }
  if (std::ranges::any_of(state.missing_objects, [&](const auto& entry) { return entry.second > state.now; }))
    rules.may_force = rules.awaits_collector = is_stable = false;
  if (!is_stable) rules.timeout_us.reset();
  rules.mirroring_timeout_us = rules.timeout_us;
  if (has_absent_worker(state) && waited_us <= timeout_us) rules.timeout_us.reset();
  return rules;
}

bool is_front_admitted(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return job.tasks[front].is_ready && fits_any_worker(state, job, front) &&
         is_admitted(state, job, front, get_booked_bytes(job, front));
}

// Returns the jobs that wait for disk space or for the policy: those that admission lets go on come first, and then
// those that hold the most. A search that has failed is long, so its job comes last.
std::vector<Job*> list_stalled_jobs(State& state) {
  std::vector<std::tuple<bool, bool, int64_t, JobId>> order;
  for (Job* job : state.list_live_jobs()) {
    if (job->counts.open_task_count == 0 || job->is_stopped) continue;
    order.emplace_back(job->has_failed_search, !is_front_admitted(state, *job), -job->booking.held_bytes,
                       job->get_id());
  }
  std::ranges::sort(order);
  std::vector<Job*> jobs;
  for (const auto& [has_failed, is_blocked, order_bytes, id] : order) jobs.push_back(state.live_jobs.at(id));
  return jobs;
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
  std::erase_if(jobs, [](const Job* job) { return job->ready_task_count == 0; });
  // A forced task could take the space that such a job is about to gain by giving up its redundancy.
  state.stall.is_forcing =
      ignores_admission && std::ranges::none_of(jobs, [&](Job* job) {
        const bool may_gain_space =
            has_redundancy(state, *job) || (job->is_short_of_space && !state.stall.is_last_resort) ||
            protects_rollback_inputs(state, *job) || (protects_never_outputs(state, *job) && must_finish(state, *job));
        return may_gain_space && (is_front_admitted(state, *job) || is_front_save_blocked(state, *job));
      });
  for (Job* job : jobs | std::views::take(kMaxJobCount)) {
    const bool is_forced = state.stall.is_forcing && waits_for_space(state, *job);
    // A job with hints keeps its order while another job holds space, because that job may fail and release it.
    const bool keeps_order = !job->booking.has_unhinted_task && job->booking.held_bytes < state.admission.held_bytes;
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
      if (++count == std::min<size_t>(kMaxTaskCount, job->ready_task_count)) break;
    }
    if (!rules.may_overcommit) continue;
    for (const TaskIndex task : list_early_reruns(state, *job, kMaxTaskCount)) add_candidates(state, *job, task);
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
    if (worker.get_free_bytes() + moving_bytes >= needed_bytes) continue;
    const std::optional<EvictionCost> cost = get_eviction_cost(state, job, object, worker);
    if (cost && *cost <= EvictionCost::kSpareCopy) {
      evict_replica(state, job, object, worker, *cost);
    } else if ((cost && *cost <= max_cost) || (!state.stall.released_objects.contains(key) &&
                                               add_durable_copy(state, job, object, worker.index, max_cost))) {
      moving_bytes += job.get_size(object);
    }
  }
}

// Returns the least space with which `task` may start.
uint64_t get_min_attempt_bytes(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker,
                               const StallRules& rules) {
  if (!rules.may_overcommit) return estimate_attempt_bytes(job, task, worker);
  const uint64_t hint_bytes = job.graph->get_settings(task).disk_hint_bytes;
  // A task with rerun=never is not tried on less space while a worker with more may return.
  if (!job.can_rerun(task) && has_larger_lost_disk(state, job.get_demand(task)))
    return std::max(job.get_row(task).min_disk_bytes, hint_bytes) + get_sandbox_input_bytes(job, task);
  const bool ignores_hint = (job.may_undercut_hints && state.stall.is_last_resort) ||
                            (!has_absent_worker(state) && std::cmp_greater(count_input_bytes(job, task) + hint_bytes,
                                                                           state.admission.largest_limit_bytes));
  return std::max(job.get_row(task).min_disk_bytes, ignores_hint ? 0 : hint_bytes) + get_sandbox_input_bytes(job, task);
}

// Takes one step towards running `task` on `worker`. Returns false if there is none. Every step moves an input to the
// worker or another object away from it, so the steps end.
bool advance_candidate(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const StallRules& rules) {
  if (!job.tasks[task].is_ready || !can_run_on(state, job, task, worker)) {
    state.stall.has_waited = true;
    return false;
  }
  std::vector<Key> input_keys;
  for (const ObjectIndex input : job.get_inputs(task)) input_keys.push_back(job.get_key(input));
  std::ranges::sort(input_keys);
  const uint64_t absent_bytes = count_absent_bytes(job, task, worker);
  const uint64_t reservation_bytes = get_reservation_bytes(job, task, worker);
  if (!make_space(state, worker, absent_bytes + reservation_bytes, EvictionCost::kSpareCopy, input_keys)) {
    state.stall.is_making_space = true;
    move_replicas(state, worker, input_keys, absent_bytes + reservation_bytes, EvictionCost::kSpareCopy);
    if (!is_cluster_idle(state)) return true;
    const EvictionCost max_cost = state.stall.is_last_resort && rules.timeout_us
                                      ? EvictionCost::kRerunInput
                                      : EvictionCost::kKeptIrreplaceableLastCopy;
    const uint64_t needed_bytes = absent_bytes + estimate_attempt_bytes(job, task, worker);
    if (spill_replicas(state, worker, needed_bytes, input_keys) > 0) {
      // While the store fails, other candidates get their turn.
      state.stall.has_waited |= is_cluster_idle(state);
      return !is_cluster_idle(state);
    }
    if (!make_space(state, worker, needed_bytes, max_cost, input_keys)) {
      move_replicas(state, worker, input_keys, needed_bytes, max_cost);
      if (!is_cluster_idle(state) || fetch_inputs(state, job, task, worker)) return true;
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
    if (advance_candidate(state, state.get_job(key), get_index(key), state.get_worker(index), rules)) {
      return true;
    }
    state.get_job(key).has_failed_search |= std::exchange(state.stall.is_making_space, false) && rules.may_overcommit;
  }
  return false;
}

bool has_last_resort(const State& state) {
  return std::ranges::any_of(state.live_jobs | std::views::values,
                             [](const Job* job) { return job->is_short_of_space || job->may_undercut_hints; }) ||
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
    if (rules.timeout_us && unblock_saving_tasks(state)) return true;
    stall.is_last_resort = true;
    list_candidates(state, rules);
    if (advance_candidates(state, rules)) return true;
  }
  // A copy on a draining worker counts only while its drain is paused.
  if (stall.is_last_resort && rules.timeout_us && unblock_saving_tasks(state)) return true;
  stall.is_last_resort = false;
  return false;
}

}  // namespace

void resolve_stall(State& state) {
  StallState& stall = state.stall;
  if (!is_cluster_idle(state) || state.live_jobs.empty()) {
    stall.idle_since = 0;
    return;
  }
  if (stall.idle_since == 0) stall.idle_since = state.now;
  if (stall.candidates.empty() && state.now < std::max(stall.idle_since + kPolicyDelayUs, stall.next_search_at)) return;
  stall.next_search_at = state.now + kPolicyDelayUs;
  if (awaits_copy_retry(state)) return;
  const auto is_usable = [&](WorkerIndex index) { return state.is_usable(state.get_worker(index)); };
  const StallRules rules = std::ranges::any_of(state.live_workers, is_usable) ? get_stall_rules(state) : StallRules();
  if (!rules.timeout_us) stall.exhausted_at = 0;
  if (!has_absent_worker(state) || state.live_workers.empty()) state.absence_wait_started_at = 0;
  if (advance_search(state, rules) || !rules.may_overcommit || stall.has_waited) return;
  // A search that has failed is repeated rarely, because it moves objects back and forth.
  stall.next_search_at = state.now + state.options.lease_us / 2;
  if (stall.exhausted_at == 0) stall.exhausted_at = state.now;
  const bool is_due = rules.timeout_us && state.now - stall.exhausted_at >= *rules.timeout_us;
  const TimeUs started_at = state.absence_wait_started_at;
  const bool is_mirroring_due =
      rules.mirroring_timeout_us && started_at != 0 && state.now - started_at >= *rules.mirroring_timeout_us;
  if (is_due ? resolve_shortage(state, rules.may_fail) : is_mirroring_due && mirror_waiting_jobs(state)) {
    stall = {};
    return;
  }
  describe_shortages(state);
  if (stall.space_notes.empty()) {
    state.absence_wait_started_at = 0;
  } else if (started_at == 0 && has_absent_worker(state)) {
    state.absence_wait_started_at = state.now;
  }
  if (rules.timeout_us && !is_due) return;
  // The wait may be long, so the searches get about a tenth of its time.
  stall.next_search_at += std::min(10 * (state.now - stall.search_started_at), 30 * state.options.lease_us);
}

}  // namespace handoff
