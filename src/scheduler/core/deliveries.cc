#include "scheduler/core/deliveries.h"

#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/health.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/shortage.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

bool is_current_result(const Job& job, const pb::ObjectId& id) {
  return id.job() == job.get_id() && id.object() < job.objects.size() && job.is_pending_result(id.object()) &&
         id.attempt() != 0 && job.get_object_row(id.object()).attempt == id.attempt();
}

void bind_directory(State& state, Job& job, const pb::CollectRequest& request) {
  const uint64_t bound_id = job.totals.results_directory().id();
  const bool is_in_use =
      job.graph->get_kept_result_count() + job.counts.delivered_result_count > 0 || job.has_collector(state.now);
  const bool is_renamed = request.updates_path() && request.directory().path() != job.totals.results_directory().path();
  const bool may_move = bound_id == 0 || !is_in_use || request.moves_directory();
  if (bound_id == request.directory().id() ? !is_renamed : !may_move) return;
  *state.change_totals(job).mutable_results_directory() = request.directory();
  record_changed_totals(state);
}

constexpr uint32_t kMaxResultCopyCount = 4;

// The fault may be the collector's own, so each further copy waits four times as long.
TimeUs get_copy_delay(const State& state, const Object& result) {
  return state.options.lease_us / 5 << 2 * (std::clamp(result.present_count, 1U, kMaxResultCopyCount) - 1);
}

void evict_redundant_copy(State& state, Job& job, ObjectIndex result) {
  for (const WorkerIndex index : job.objects[result].holders) {
    WorkerEntry& holder = state.get_worker(index);
    if (holder.can_serve() && get_eviction_cost(state, job, result, holder) == EvictionCost::kNone)
      return evict_replica(state, job, result, holder, EvictionCost::kNone);
  }
}

// Whether the job's first open task waits for a worker that it fits. With an open upload, the exit of the client would
// stop the job.
bool waits_for_fitting_worker(const State& state, Job& job) {
  if (job.counts.open_task_count == 0 || job.counts.open_upload_count > 0) return false;
  const TaskIndex front = get_front_task(job);
  return job.tasks[front].is_ready && !fits_any_worker(state, job, front);
}

// Whether no task of the job will run before a result is delivered or a worker joins.
bool awaits_only_deliveries(State& state, Job& job) {
  const auto is_idle = [&](WorkerIndex index) { return state.get_worker(index).attempts.empty(); };
  if (job.assigned_cpus > 0) return false;
  return job.counts.open_task_count == 0 || job.is_stopped || waits_for_fitting_worker(state, job) ||
         (std::ranges::all_of(state.live_workers, is_idle) && waits_for_space(state, job));
}

// Returns whether a peer has just read from the holder of `result`. Otherwise `target` is asked to.
bool confirm_holder_serves(State& state, Job& job, ObjectIndex result, WorkerEntry& target) {
  const WorkerEntry* source = choose_source(state, job, result, target);
  if (source == nullptr) return false;
  const TimeUs served_at = source->health.last_served_at;
  // The collector's next report may take several of its timeouts.
  const TimeUs max_age_us = state.options.lease_us + 20 * kSecond;
  if (served_at > source->health.last_failed_to_serve_at && state.now - served_at < max_age_us) return true;
  if (state.now >= job.next_holder_probe_at) {
    job.next_holder_probe_at = state.now + state.options.lease_us;
    send_reachability_probe(state, target, *source);
  }
  return false;
}

// As for a task in a stall, the job's second copies of input files and for mirroring yield their space to the result.
// Returns the worker that now has the space, or null.
WorkerEntry* evict_second_copies(State& state, Job& job, ObjectIndex result) {
  const uint64_t size_bytes = job.get_size(result);
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (!state.is_usable(worker) || worker.health.push_failed_until > state.now ||
        worker.replicas.contains(job.get_key(result)))
      continue;
    std::vector<Key> kept_keys = worker.list_replicas();
    std::erase_if(kept_keys, [&](Key key) {
      return get_job_id(key) == job.get_id() &&
             get_eviction_cost(state, job, get_index(key), worker) != EvictionCost::kKeptIrreplaceableLastCopy;
    });
    const bool was_short_of_space = std::exchange(job.is_short_of_space, true);
    const int64_t obtainable_bytes = count_obtainable_bytes(state, worker, EvictionCost::kFileCopy, kept_keys);
    job.is_short_of_space = was_short_of_space;
    if (std::cmp_less(obtainable_bytes, size_bytes) || !confirm_holder_serves(state, job, result, worker)) continue;
    allow_required_evictions(state, job);
    if (make_space(state, worker, size_bytes, EvictionCost::kFileCopy, kept_keys)) return &worker;
  }
  return nullptr;
}

// Whether `task`, or a task that must first recompute a lost input of it, fits no worker. Skips and extends
// `visited_tasks`.
bool is_rerun_blocked(const State& state, const Job& job, TaskIndex task,
                      absl::flat_hash_set<TaskIndex>& visited_tasks) {
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex current_task = stack.back();
    stack.pop_back();
    if (!visited_tasks.insert(current_task).second) continue;
    if (!fits_any_worker(state, job, current_task)) return true;
    for (const ObjectIndex input : job.get_inputs(current_task)) {
      if (job.is_lost(input)) stack.push_back(job.graph->get_producer(input));
    }
  }
  return false;
}

// Returns an excluded worker that has computed a lost result whose rerun fits no other worker, or null.
WorkerEntry* find_excluded_producer(const State& state, Job& job) {
  const auto is_excluded = [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.is_unreachable() && !has_stuck_cleanup(worker);
  };
  if (std::ranges::none_of(state.live_workers, is_excluded) || !waits_for_fitting_worker(state, job)) return nullptr;
  const auto is_lost_result = [&](ObjectIndex output) { return job.is_pending_result(output) && job.is_lost(output); };
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const TaskRow& row = job.get_row(task);
    const WorkerIndex index = row.committed_worker != kNone ? row.committed_worker : row.worker;
    if (row.has_committed() && index < state.workers.size() && is_excluded(index) &&
        std::ranges::any_of(job.get_outputs(task), is_lost_result) && is_rerun_blocked(state, job, task, visited_tasks))
      return &state.get_worker(index);
  }
  return nullptr;
}

// Returns an excluded worker that has a result of the job which no other worker can recompute, or null.
WorkerEntry* find_excluded_holder(const State& state, Job& job) {
  const auto is_result = [&](Key key) {
    return get_job_id(key) == job.get_id() && job.is_pending_result(get_index(key)) && job.is_lost(get_index(key));
  };
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (!has_stuck_cleanup(worker) && std::ranges::any_of(worker.health.unreachable_replicas, is_result))
      return &worker;
  }
  return find_excluded_producer(state, job);
}

// Returns a holder of a collectable result with which a client has failed. Returns null if there is none, or if a copy
// of a result is arriving at another worker.
WorkerEntry* find_failing_holder(const State& state, const Job& job) {
  WorkerEntry* failing_holder = nullptr;
  for (const ObjectIndex result : job.collectable_results) {
    for (const WorkerIndex index : job.objects[result].holders) {
      WorkerEntry& holder = state.get_worker(index);
      const Download* download = holder.find_download(job.get_key(result));
      if (download != nullptr && download->source != kNone && download->received_bytes > 0) return nullptr;
      if (download == nullptr && holder.health.push_failed_until > state.now) failing_holder = &holder;
    }
  }
  return failing_holder;
}

// Copies the result to a worker that the collector has not failed with. If peers cannot download it either, its holder
// is excluded, and the producer reruns. The collector repeats its report, so no step needs a timer.
void handle_failed_download(State& state, Job& job, const pb::FailedDownload& failure) {
  const ObjectIndex result = failure.id().object();
  const Key key = job.get_key(result);
  const Object& entry = job.objects[result];
  if (!entry.is_available || std::cmp_less(failure.duration_us(), get_copy_delay(state, entry))) return;
  WorkerEntry* target = nullptr;
  bool has_untried_holder = false;
  for (const WorkerIndex index : entry.holders) {
    WorkerEntry& holder = state.get_worker(index);
    if (std::ranges::count(failure.addresses(), holder.data_address) > 0) record_push_failure(state, holder);
    if (!state.is_source(holder) || holder.health.push_failed_until > state.now) continue;
    const Download* download = holder.find_download(key);
    has_untried_holder |= download == nullptr || download->source != kNone;
    if (state.is_usable(holder)) target = &holder;
  }
  if (has_untried_holder) return;
  if (target == nullptr) target = choose_target_for_client(state, job, result);
  if (target == nullptr && is_streak_active(state, job.delivery_failures) && state.activity_count == 0 &&
      state.now - job.delivery_failures.first_at >= 3 * state.options.lease_us)
    target = evict_second_copies(state, job, result);
  if (target == nullptr) return;
  if (entry.present_count >= kMaxResultCopyCount) evict_redundant_copy(state, job, result);
  const WorkerEntry* source = choose_source(state, job, result, *target);
  if (source != nullptr && source->is_window_open(source->outgoing))
    start_download(state, job, result, *target, source->index, true);
}

}  // namespace

bool attach_collector(const State& state, Job& job, const pb::CollectRequest& request) {
  if (job.totals.results_directory().id() != request.directory().id()) return false;
  job.last_collect_at = state.now;
  return true;
}

void confirm_deliveries(State& state, Job& job, const pb::CollectRequest& request) {
  bind_directory(state, job, request);
  if (!attach_collector(state, job, request)) return;
  for (const pb::ObjectId& id : request.delivered()) {
    if (is_current_result(job, id)) set_delivery(state, job, id.object(), Delivery::kDelivered);
    job.delivery_failures = {};
  }
  if (!request.failed().empty() && is_current_result(job, request.failed(0).id())) {
    if (awaits_only_deliveries(state, job) &&
        !may_gain_space_for_client(state, job.get_size(request.failed(0).id().object()))) {
      // The collector reports only after each holder's timeout, which is no gap in the streak.
      constexpr TimeUs kHolderTimeoutUs = 5 * kSecond;
      TimeUs& last_at = job.delivery_failures.last_at;
      if (last_at != 0) last_at += std::max(request.failed(0).addresses_size() - 1, 0) * kHolderTimeoutUs;
      extend_failure_streak(state, job.delivery_failures);
    } else {
      job.delivery_failures = {};
    }
  }
  for (const pb::FailedDownload& failure : request.failed()) {
    if (is_current_result(job, failure.id())) handle_failed_download(state, job, failure);
  }
  for (const pb::ObjectId& id : request.corrupt()) {
    if (!is_current_result(job, id)) continue;
    for (const WorkerIndex holder : job.objects[id.object()].holders) {
      request_verification(state, state.get_worker(holder), job.get_key(id.object()));
    }
  }
}

std::string take_delivery_error(State& state, Job& job, const pb::CollectRequest& request) {
  const TimeUs timeout_us = get_client_transfer_timeout(state);
  FailureStreak& failures = job.delivery_failures;
  if (job.assigned_cpus > 0) return "";
  WorkerEntry* holder = job.collectable_results.empty() ? find_excluded_holder(state, job) : nullptr;
  if (holder != nullptr && awaits_only_deliveries(state, job)) {
    extend_failure_streak(state, failures);
    // The port may have been opened since, so the collector gets a turn before its timeout.
    holder->health.excluded_until = std::min(holder->health.excluded_until, state.now + timeout_us / 2);
  }
  if (!is_streak_active(state, failures) || failures.last_at - failures.first_at < timeout_us) return "";
  const auto may_succeed_elsewhere = [&](const pb::FailedDownload& failure) {
    return !is_current_result(job, failure.id()) || has_untried_worker(state, job, failure.id().object(), failures);
  };
  if (holder == nullptr && (request.failed().empty() || may_succeed_elsewhere(request.failed(0)))) return "";
  failures = {};
  if (holder == nullptr) holder = find_failing_holder(state, job);
  if (holder == nullptr || !awaits_only_deliveries(state, job)) return "";
  return fmt::format(
      "downloads from worker {} at {} have failed for {}, and no worker that this client reaches can take or recompute "
      "its results. The job keeps them. Open that port to the client, or add a worker with free disk space",
      holder->get_name(), holder->data_address, format_duration(timeout_us));
}

}  // namespace handoff
