#include "scheduler/health.h"

#include "base/units.h"
#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/parts.h"
#include "scheduler/stragglers.h"

namespace handoff {
namespace {

constexpr uint32_t kMaxProvenFailures = 3;
// Between one pair of workers, without a success in between, before either counts as unreachable.
constexpr uint32_t kMinTransferFailures = 3;
// The failures do not show which end is faulty, so an end is excluded this often before the next, costlier step.
constexpr uint32_t kMaxTrialExclusions = 3;

double blend(double mean, double sample, double weight) { return mean + weight * (sample - mean); }

TimeUs get_exclusion_duration(const State& state, uint32_t previous_count) {
  return state.options.lease_us * 3 / 2 << std::min(previous_count, 8U);
}

// Treats the worker's replicas and attempts as lost while it stays connected, so that job ends still reach it.
void quarantine_worker(State& state, WorkerEntry& worker) {
  const TimeUs duration_us = get_exclusion_duration(state, worker.quarantine_count++);
  state.log_line(fmt::format("worker {} at {} cannot exchange data with its peers; not using it for {}",
                             worker.get_name(), worker.data_address, format_duration(duration_us)));
  worker.unreachable_until = state.now + duration_us;
  for (const Key key : worker.list_attempts()) revoke_attempt(state, state.get_job(key), get_index(key));
  const bool is_trial = ++worker.transfers.consecutive_quarantine_count <= kMaxTrialExclusions;
  for (const Key key : worker.list_replicas()) {
    Job& job = state.get_job(key);
    if (is_trial && worker.has_present_replica(key) && !job.can_remake(get_index(key))) {
      worker.transfers.quarantined_replicas.push_back(key);
    }
    forget_replica(state, job, get_index(key), worker);
  }
  evacuate_worker(state, worker);
}

void start_suspension(State& state, WorkerEntry& worker, TimeUs duration_us, std::string_view reason) {
  state.log_line(
      fmt::format("worker {} gets no tasks for {}: {}", worker.get_name(), format_duration(duration_us), reason));
  worker.suspended_until = state.now + duration_us;
  for (const Key key : worker.list_attempts()) retract_attempt(state, worker, key);
  evacuate_worker(state, worker);
}

// Cancels the worker's downloads. Its running attempts go on, and it still serves its replicas.
void suspend_receiver(State& state, WorkerEntry& worker, const WorkerEntry& source) {
  WorkerTransfers& transfers = worker.transfers;
  start_suspension(
      state, worker, get_exclusion_duration(state, transfers.consecutive_suspension_count++),
      fmt::format("its downloads from worker {} at {} keep failing", source.get_name(), source.data_address));
  transfers.cannot_receive_until = worker.suspended_until;
  WorkerTransfers::FailurePeriod& source_period = transfers.failed_sources.at(source.index);
  ++source_period.suspension_count;
  source_period.suspended_at = state.now;
  for (auto& [index, period] : transfers.failed_sources) period.count = 0;
  for (const Key key : worker.list_downloads()) delete_replica(state, state.get_job(key), get_index(key), worker);
}

bool has_irreplaceable_replica(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(worker.replicas, [&](const auto& entry) {
    const Job& job = state.get_job(entry.first);
    const ObjectIndex object = get_index(entry.first);
    return entry.second.is_present && !job.can_remake(object) && job.objects[object].present_count == 1;
  });
}

bool should_suspect_receiver(const State& state, const WorkerEntry& destination, const WorkerEntry& source,
                             pb::FetchFailed::Cause cause) {
  const auto is_recent = [&](const WorkerTransfers::FailurePeriod& failure) {
    return state.now - failure.last_at < 20 * state.options.lease_us;
  };
  // Failures before the destination's last success say nothing against it.
  const auto source_count =
      std::ranges::count_if(destination.transfers.failed_sources | std::views::values, [&](const auto& failure) {
        return is_recent(failure) && failure.last_at > destination.transfers.last_success_at;
      });
  const auto destination_count = std::ranges::count_if(state.live_workers, [&](WorkerIndex index) {
    const auto& failures = state.get_worker(index).transfers.failed_sources;
    const auto failure = failures.find(source.index);
    return failure != failures.end() && is_recent(failure->second);
  });
  const WorkerTransfers::FailurePeriod& period = destination.transfers.failed_sources.at(source.index);
  if (period.suspension_count >= kMaxTrialExclusions) {
    // A further suspension helps only if another worker could download from the source after the previous one.
    return source_count > destination_count && source.transfers.last_served_at > period.suspended_at;
  }
  if (source.transfers.last_served_at > period.first_at) return true;
  if (source_count != destination_count) return source_count > destination_count;
  // The source has rehashed its replica after each checksum mismatch, and has reported no loss.
  if (cause == pb::FetchFailed::CAUSE_CORRUPT) return true;
  // Otherwise the source is the likelier cause. But if that guess has not helped, repeating it could fail a job.
  return period.suspension_count < source.transfers.consecutive_quarantine_count &&
         has_irreplaceable_replica(state, source);
}

}  // namespace

void learn_from_success(State& state, const Job& job, TaskIndex task, WorkerEntry& worker, double run_seconds) {
  check_run_time(state, job, task, worker, run_seconds);
  worker.mean_run_seconds = blend(worker.mean_run_seconds.value_or(run_seconds), run_seconds, 0.25);
  if (const auto expected_seconds = estimate_run_seconds(job, task); expected_seconds > 0) {
    worker.slowness = blend(worker.slowness, std::min(run_seconds / *expected_seconds, 100.0), 0.1);
  }
  worker.consecutive_failure_count = worker.proven_failure_count = worker.suspension_count = 0;
  const WorkerIndex failed_index = job.tasks[task].failed_worker;
  if (failed_index == kNone) return;
  WorkerEntry& failed_worker = state.get_worker(failed_index);
  if (failed_worker.consecutive_failure_count > 0 && ++failed_worker.proven_failure_count >= kMaxProvenFailures) {
    suspend_worker(state, failed_worker, "tasks that fail there succeed elsewhere");
  }
}

void suspend_worker(State& state, WorkerEntry& worker, std::string_view reason) {
  if (worker.suspended_until != 0 || !worker.is_live()) return;
  start_suspension(state, worker, state.options.lease_us / 10 << std::min(worker.suspension_count++, 5U), reason);
}

void record_transfer_failure(State& state, WorkerEntry& destination, WorkerEntry& source,
                             pb::FetchFailed::Cause cause) {
  const TimeUs lease_us = state.options.lease_us;
  auto& failed_sources = destination.transfers.failed_sources;
  if (!source.can_serve() || !state.is_responsive(source)) {
    failed_sources.erase(source.index);
    return;
  }
  auto& period = failed_sources[source.index];
  if (state.now - period.last_at > 3 * lease_us / 2 + 5 * kSecond) period.count = 0;
  if (period.count == 0) period.first_at = state.now;
  period.last_at = state.now;
  if (++period.count < kMinTransferFailures || state.now - period.first_at < 3 * lease_us / 2) return;
  // A report that waited through a pause of the scheduler may describe a fault that has ended.
  if (state.was_paused() || state.now <= state.no_loss_before) return;

  period.count = 0;
  if (should_suspect_receiver(state, destination, source, cause)) return suspend_receiver(state, destination, source);
  quarantine_worker(state, source);
}

void record_transfer_progress(WorkerEntry& destination, WorkerIndex source) {
  destination.transfers.failed_sources[source].count = 0;
}

void record_transfer_success(State& state, WorkerEntry& destination, WorkerIndex source) {
  destination.transfers.last_success_at = state.now;
  destination.transfers.consecutive_suspension_count = 0;
  if (source == kNone) return;
  destination.transfers.failed_sources.erase(source);
  WorkerTransfers& source_transfers = state.get_worker(source).transfers;
  source_transfers.last_served_at = state.now;
  source_transfers.consecutive_quarantine_count = 0;
}

void forget_transfer_failures(const State& state, WorkerEntry& worker) {
  if (std::exchange(worker.transfers.cannot_receive_until, 0) > state.now) worker.suspended_until = 0;
  worker.unreachable_until = 0;
  worker.transfers.quarantined_replicas.clear();
  worker.transfers.failed_sources.clear();
}

void learn_link_rate(State& state, WorkerEntry& worker, const pb::Heartbeat& heartbeat) {
  // With fewer bytes, latency would dominate the sample.
  constexpr uint64_t kMinSampleBytes = 8 << 20;
  const pb::Heartbeat& start = worker.rate_sample;
  if (heartbeat.bytes_received() < start.bytes_received() + kMinSampleBytes ||
      heartbeat.receive_busy_us() <= start.receive_busy_us()) {
    return;
  }
  const double rate = static_cast<double>(heartbeat.bytes_received() - start.bytes_received()) /
                      to_seconds(static_cast<TimeUs>(heartbeat.receive_busy_us() - start.receive_busy_us()));
  worker.rate_sample = heartbeat;
  double& worker_rate = worker.transfers.bytes_per_second;
  worker_rate = worker_rate == 0 ? rate : blend(worker_rate, rate, 0.5);
  state.link_bytes_per_second =
      blend(state.link_bytes_per_second, rate, 0.5 / static_cast<double>(state.live_workers.size()));
  check_receive_rate(state, worker);
}

double get_link_rate(const State& state, const WorkerEntry& worker) {
  return worker.transfers.bytes_per_second > 0 ? worker.transfers.bytes_per_second : state.link_bytes_per_second;
}

}  // namespace handoff
