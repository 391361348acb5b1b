// Once downloads between two responsive workers have kept failing, the first of these rules that applies decides which
// end is excluded:
//
// 1. Both ends have meanwhile exchanged data with other peers: neither.
// 2. The receiver was suspended three times for this source: the source, unless it has failed with fewer peers and has
//    served one since the last suspension. So a receiver whose only source sends corrupt bytes has that source
//    suspected after about 17 leases.
// 3. The source has meanwhile served another peer: the receiver.
// 4. One end has failed with more peers than the other: that end.
// 5. The receiver cannot read from its own data port, and the source can from its own: the receiver.
// 6. A checksum mismatch, after which the source rehashes its replica: the receiver.
// 7. The source has the only copy of an object that cannot be recomputed: each in turn, the source first. With two
//    workers, the consumers of that object so fail after about 35 leases, at the holder's fourth exclusion in a row.
// 8. Otherwise: the source.
//
// A rerun that has started, itself or in an ancestor, outlasts the exclusion until a peer has completed a download from
// the holder, also across a restart of the scheduler. For an undelivered result of rerun=never, and for the outputs of
// such a task that is still saving, --missing-input-timeout runs during no exclusion.
#include "scheduler/core/health.h"

#include "base/units.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replaceability.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

constexpr uint32_t kMaxProvenFailures = 3;
// Between one pair of workers, without a success in between, before either counts as unreachable.
constexpr uint32_t kMinTransferFailures = 3;
// The failures do not show which end is faulty, so an end is excluded this often before the next, costlier step.
constexpr uint32_t kMaxTrialExclusions = 3;
// After this long without an answer, a download fails.
constexpr TimeUs kSilenceTimeoutUs = 5 * kSecond;

TimeUs get_exclusion_duration(const State& state, uint32_t previous_count) {
  return state.options.lease_us * 3 / 2 << std::min(previous_count, 8U);
}

void exclude_worker(State& state, WorkerEntry& worker, Exclusion exclusion, TimeUs duration_us,
                    std::string_view reason) {
  state.log_line(
      fmt::format("worker {} gets no tasks for {}: {}", worker.get_name(), format_duration(duration_us), reason));
  worker.health.exclusion = exclusion;
  worker.health.excluded_until = state.now + duration_us;
  for (const Key key : worker.list_attempts()) retract_attempt(state, worker, key);
  state.notify_change({Change::kWorkerChanged, 0, worker.index});
}

void unlist_replicas(State& state, WorkerEntry& worker) {
  for (const Key key : worker.list_replicas()) {
    Job& job = state.get_job(key);
    if (worker.has_present_replica(key) && may_be_irreplaceable(job, get_index(key)))
      worker.health.unreachable_replicas.push_back(key);
    forget_replica(state, job, get_index(key), worker);
  }
}

void record_reachability(State& state, const WorkerEntry& worker, bool is_unreachable) {
  if (worker.record.was_unreachable() == is_unreachable) return;
  update_worker_record(state, worker, [&](pb::WorkerRecord& record) { record.set_was_unreachable(is_unreachable); });
}

// Treats the worker's replicas and attempts as lost while it stays connected, so that job ends still reach it.
void exclude_source(State& state, WorkerEntry& worker) {
  WorkerHealth& health = worker.health;
  exclude_worker(state, worker, Exclusion::kUnreachable, get_exclusion_duration(state, health.unreachable_count),
                 fmt::format("at {} it cannot exchange data with its peers", worker.data_address));
  for (const Key key : worker.list_attempts()) revoke_attempt(state, worker, key);
  record_reachability(state, worker, true);
  ++health.unreachable_count;
  unlist_replicas(state, worker);
}

// The worker's running attempts go on, and it still serves its replicas.
void exclude_receiver(State& state, WorkerEntry& worker, const WorkerEntry& source) {
  WorkerHealth& health = worker.health;
  exclude_worker(
      state, worker, Exclusion::kFailingDownloads, get_exclusion_duration(state, health.download_exclusion_count++),
      fmt::format("its downloads from worker {} at {} keep failing", source.get_name(), source.data_address));
  for (auto& [index, period] : health.failed_sources) {
    if (std::exchange(period.count, 0) == 0 && index != source.index) continue;
    ++period.suspension_count;
    period.suspended_at = state.now;
  }
  state.worklists.suspended_receivers.insert(worker.index);
}

bool has_irreplaceable_replica(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(worker.replicas, [&](const auto& entry) {
    const Job& job = state.get_job(entry.first);
    const ObjectIndex object = get_index(entry.first);
    return entry.second.is_present() && !job.can_recompute(object) && job.objects[object].present_count == 1;
  });
}

bool should_suspect_receiver(const State& state, const WorkerEntry& destination, const WorkerEntry& source,
                             pb::FetchFailed::Cause cause) {
  const auto is_recent = [&](const FailurePeriod& failure) {
    return state.now - failure.last_at < 20 * state.options.lease_us;
  };
  // Failures before the destination's last success say nothing against it.
  const auto source_count = std::ranges::count_if(
      destination.health.failed_sources | std::views::values,
      [&](const auto& failure) { return is_recent(failure) && failure.last_at > destination.health.last_received_at; });
  const auto destination_count = std::ranges::count_if(state.live_workers, [&](WorkerIndex index) {
    const auto& failures = state.get_worker(index).health.failed_sources;
    const auto failure = failures.find(source.index);
    return failure != failures.end() && is_recent(failure->second);
  });
  const FailurePeriod& period = destination.health.failed_sources.at(source.index);
  if (period.suspension_count >= kMaxTrialExclusions) {
    // A further suspension helps only if another worker could download from the source after the previous one.
    return source_count > destination_count && source.health.last_served_at > period.suspended_at;
  }
  if (source.health.last_served_at > period.first_at) return true;
  if (source_count != destination_count) return source_count > destination_count;
  if (destination.health.has_failed_self_probe && !source.health.has_failed_self_probe) return true;
  // The source has rehashed its replica after each checksum mismatch, and has reported no loss.
  if (cause == pb::FetchFailed::CAUSE_CORRUPT) return true;
  // Otherwise the source is the likelier cause. But if that guess has not helped, repeating it could fail a job.
  return period.suspension_count < source.health.unreachable_count && has_irreplaceable_replica(state, source);
}

}  // namespace

void record_attempt_success(State& state, const Job& job, TaskIndex task, WorkerEntry& worker) {
  WorkerHealth& health = worker.health;
  health.consecutive_failure_count = health.proven_failure_count = health.task_exclusion_count = 0;
  if (job.tasks[task].failed_worker == kNone) return;
  WorkerEntry& failed_worker = state.get_worker(job.tasks[task].failed_worker);
  if (failed_worker.health.consecutive_failure_count > 0 &&
      ++failed_worker.health.proven_failure_count >= kMaxProvenFailures) {
    suspend_worker(state, failed_worker, "tasks that fail there succeed elsewhere");
  }
}

void suspend_worker(State& state, WorkerEntry& worker, std::string_view reason) {
  if (worker.health.exclusion != Exclusion::kNone || !worker.is_live()) return;
  exclude_worker(state, worker, Exclusion::kFailingTasks,
                 state.options.lease_us / 10 << std::min(worker.health.task_exclusion_count++, 5U), reason);
}

void record_disk_error(State& state, WorkerEntry& worker, TimeUs started_at) {
  // Measured at the download's start, so that retries which are slow to fail still count as one fault.
  if (started_at >= worker.health.disk_errors_expire_at) worker.health.disk_error_count = 0;
  ++worker.health.disk_error_count;
  // Longer than any suspension, so that the retries of a copy renew it while the disk fails.
  worker.health.disk_errors_expire_at = state.now + 4 * state.options.lease_us;
  suspend_worker(state, worker, "a download failed on its disk");
}

void exclude_for_stuck_cleanup(State& state, WorkerEntry& worker) {
  WorkerHealth& health = worker.health;
  if (has_stuck_cleanup(worker)) {
    if (state.now - health.first_excluded_at >= get_absence_timeout(state.options)) health.unreachable_replicas.clear();
    return;
  }
  state.log_line(fmt::format("worker {} cannot finish its cleanup, and its replicas count as lost until it has",
                             worker.get_name()));
  health.exclusion = Exclusion::kUnreachable;
  health.first_excluded_at = state.now;
  health.excluded_until = INT64_MAX;
  unlist_replicas(state, worker);
  state.notify_change({Change::kWorkerChanged, 0, worker.index});
}

bool is_unreachable_replica_awaited(const WorkerEntry& worker, const Job& job, ObjectIndex object) {
  const bool is_saving = job.get_row(job.graph->get_producer(object)).state == TaskState::kSaving;
  return worker.health.unreachable_count <= kMaxTrialExclusions || has_stuck_cleanup(worker) ||
         (job.is_never_output(object) && (is_saving || job.is_pending_result(object)));
}

void end_exclusion(State& state, WorkerEntry& worker) {
  worker.health.exclusion = Exclusion::kNone;
  state.notify_change({Change::kWorkerChanged, 0, worker.index});
}

void record_transfer_failure(State& state, WorkerEntry& destination, WorkerEntry& source,
                             pb::FetchFailed::Cause cause) {
  const TimeUs lease_us = state.options.lease_us;
  auto& failed_sources = destination.health.failed_sources;
  if (!source.can_serve() || !state.is_responsive(source)) {
    failed_sources.erase(source.index);
    return;
  }
  auto& period = failed_sources[source.index];
  source.health.may_be_failed_source = true;
  // The receiver may wait for each of the relays in turn, while these fail with the source.
  const TimeUs source_gap_us = state.now - std::exchange(source.health.last_failed_to_serve_at, state.now);
  if (source_gap_us > 3 * lease_us / 2 + kSilenceTimeoutUs ||
      state.now - period.last_at > 3 * lease_us / 2 + kMaxRelayHolderCount * kSilenceTimeoutUs)
    period.count = 0;
  if (period.count == 0) period.first_at = state.now;
  period.last_at = state.now;
  if (++period.count < kMinTransferFailures || state.now - period.first_at < 3 * lease_us / 2) return;
  // A report that waited through a pause of the scheduler may describe a fault that has ended.
  if (state.was_paused() || state.now <= state.no_loss_before) return;

  period.count = 0;
  // If both ends work with other peers, only the path between them is broken, and relays bypass it.
  if (source.health.last_served_at > period.first_at && destination.health.last_received_at > period.first_at) return;
  if (should_suspect_receiver(state, destination, source, cause)) return exclude_receiver(state, destination, source);
  exclude_source(state, source);
}

void cancel_suspended_downloads(State& state) {
  for (const WorkerIndex index : std::exchange(state.worklists.suspended_receivers, {})) {
    WorkerEntry& worker = state.get_worker(index);
    if (worker.health.exclusion != Exclusion::kFailingDownloads) continue;
    for (const Key key : worker.list_downloads())
      delete_replica(state, state.get_job(key), get_index(key), worker, DeleteReason::kIncomplete);
  }
}

void record_transfer_progress(State& state, WorkerEntry& destination, WorkerEntry& source) {
  if (const auto period = destination.health.failed_sources.find(source.index);
      period != destination.health.failed_sources.end()) {
    period->second.count = 0;
  }
  source.health.last_served_at = state.now;
}

void record_transfer_success(State& state, WorkerEntry& destination, WorkerEntry& source) {
  destination.health.last_received_at = source.health.last_served_at = state.now;
  destination.health.download_exclusion_count = source.health.unreachable_count = 0;
  destination.health.failed_sources.erase(source.index);
  record_reachability(state, source, false);
}

void restore_health(State& state) {
  for (const auto& worker : state.workers) {
    if (worker->record.was_unreachable()) worker->health.unreachable_count = 1;
  }
}

void send_reachability_probe(State& state, WorkerEntry& worker, const WorkerEntry& source) {
  constexpr uint64_t kProbeBytes = 128 << 10;  // The first chunk is not counted.
  pb::Probe& probe = *state.outbox.add_message(worker)->mutable_probe();
  probe.set_source(source.index);
  probe.set_source_address(source.data_address);
  probe.set_size_bytes(kProbeBytes);
  probe.set_max_duration_us(state.options.lease_us / 2);
}

void record_push_failure(State& state, WorkerEntry& target) {
  target.health.push_failed_until = state.now + 6 * state.options.lease_us;
}

TimeUs extend_failure_streak(const State& state, FailureStreak& streak) {
  if (!is_streak_active(state, streak)) streak.first_at = state.now;
  streak.last_at = state.now;
  return state.now - streak.first_at;
}

bool is_streak_active(const State& state, const FailureStreak& streak) {
  // Failures that are further apart belong to different faults.
  return streak.last_at != 0 && state.now - streak.last_at <= 6 * state.options.lease_us + 2 * kSilenceTimeoutUs;
}

void forget_transfer_failures(WorkerEntry& worker) {
  if (worker.health.exclusion != Exclusion::kFailingTasks) worker.health.exclusion = Exclusion::kNone;
  worker.health.unreachable_replicas.clear();
  worker.health.failed_sources.clear();
}

}  // namespace handoff
