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
      return evict_replica(state, job, result, holder);
  }
}

// Returns an excluded worker that has computed a lost result of a job that cannot go on, or null.
WorkerEntry* find_excluded_producer(const State& state, Job& job) {
  const auto is_excluded = [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.is_unreachable() && !has_stuck_cleanup(worker);
  };
  if (job.counts.open_task_count == 0 || std::ranges::none_of(state.live_workers, is_excluded)) return nullptr;
  const TaskIndex front = get_front_task(job);
  const bool lacks_worker = job.tasks[front].is_ready && !fits_any_worker(state, job, front);
  if (!lacks_worker && job.stall.note.empty()) return nullptr;
  const auto is_lost_result = [&](ObjectIndex output) { return job.is_pending_result(output) && job.is_lost(output); };
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const TaskRow& row = job.get_row(task);
    const WorkerIndex index = row.committed_worker != kNone ? row.committed_worker : row.worker;
    if (row.has_committed() && index < state.workers.size() && is_excluded(index) &&
        std::ranges::any_of(job.get_outputs(task), is_lost_result))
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
    // The collector reports only after each holder's timeout, which is no gap in the streak.
    constexpr TimeUs kHolderTimeoutUs = 5 * kSecond;
    TimeUs& last_at = job.delivery_failures.last_at;
    if (last_at != 0) last_at += std::max(request.failed(0).addresses_size() - 1, 0) * kHolderTimeoutUs;
    extend_failure_streak(state, job.delivery_failures);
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
  WorkerEntry* holder =
      job.collectable_results.empty() && job.assigned_cpus == 0 ? find_excluded_holder(state, job) : nullptr;
  if (holder != nullptr) {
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
  if (holder == nullptr) return "";
  // The exit of a client that has yet to upload input files stops the job, which must then be held.
  if (job.counts.open_upload_count > job.counts.open_kept_result_count) {
    state.change_totals(job).set_has_blocked_upload(true);
    record_changed_totals(state);
  }
  return fmt::format(
      "downloads from worker {} at {} have failed for {}, and no worker that this client reaches can take or recompute "
      "its results. The job keeps them. Open that port to the client, or add a worker with free disk space",
      holder->get_name(), holder->data_address, format_duration(timeout_us));
}

}  // namespace handoff
