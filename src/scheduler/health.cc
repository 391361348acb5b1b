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

double blend(double mean, double sample, double weight) { return mean + weight * (sample - mean); }

// Treats the worker's replicas and attempts as lost while it stays connected, so that job ends still reach it.
void quarantine_worker(State& state, WorkerEntry& worker) {
  const TimeUs duration_us = state.options.lease_us * 3 / 2 << std::min(worker.quarantine_count++, 8U);
  state.log_line(fmt::format("worker {} at {} cannot exchange data with its peers; not using it for {}",
                             worker.get_name(), worker.data_address, format_duration(duration_us)));
  worker.unreachable_until = state.now + duration_us;
  for (const Key key : worker.list_attempts()) revoke_attempt(state, state.get_job(key), get_index(key));
  for (const Key key : worker.list_replicas()) forget_replica(state, state.get_job(key), get_index(key), worker);
  evacuate_worker(state, worker);
}

bool has_irreplaceable_replica(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(worker.replicas, [&](const auto& entry) {
    const Job& job = state.get_job(entry.first);
    const ObjectIndex object = get_index(entry.first);
    return entry.second.is_present && !job.can_remake(object) && job.objects[object].present_count == 1;
  });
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
  const TimeUs duration_us = state.options.lease_us / 10 << std::min(worker.suspension_count++, 5U);
  state.log_line(
      fmt::format("worker {} gets no tasks for {}: {}", worker.get_name(), format_duration(duration_us), reason));
  worker.suspended_until = state.now + duration_us;
  for (const Key key : worker.list_attempts()) retract_attempt(state, worker, key);
  evacuate_worker(state, worker);
}

void record_transfer_failure(State& state, WorkerEntry& destination, WorkerEntry& source) {
  const TimeUs lease_us = state.options.lease_us;
  auto& failed_sources = destination.transfers.failed_sources;
  if (!source.can_serve() || !state.is_responsive(source)) {
    failed_sources.erase(source.index);
    return;
  }
  auto& period = failed_sources[source.index];
  if (period.last_at == 0 || state.now - period.last_at > 3 * lease_us / 2 + 5 * kSecond)
    period = {.first_at = state.now};
  period.last_at = state.now;
  if (++period.count < kMinTransferFailures || state.now - period.first_at < 3 * lease_us / 2) return;

  const auto is_recent = [&](const WorkerTransfers::FailurePeriod& failure) {
    return state.now - failure.last_at < 20 * lease_us;
  };
  // Failures before the destination's last success say nothing against it.
  const auto source_count = std::ranges::count_if(failed_sources | std::views::values, [&](const auto& failure) {
    return is_recent(failure) && failure.last_at > destination.transfers.last_success_at;
  });
  const auto destination_count = std::ranges::count_if(state.live_workers, [&](WorkerIndex index) {
    const auto& failures = state.get_worker(index).transfers.failed_sources;
    const auto failure = failures.find(source.index);
    return failure != failures.end() && is_recent(failure->second);
  });
  period.first_at = state.now;
  // In a tie, the source is the likelier cause. But if that guess has not helped, repeating it could fail a job.
  const bool exempts_source = source_count == destination_count &&
                              source.quarantine_count > destination.quarantine_count &&
                              has_irreplaceable_replica(state, source);
  quarantine_worker(state, source_count > destination_count || exempts_source ? destination : source);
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
