#include "scheduler/status.h"

#include "base/units.h"
#include "scheduler/missing_objects.h"

namespace handoff {
namespace {

constexpr uint32_t kMaxArrayCount = 100;
// Bounds the listing, the dashboard and the Prometheus series of a cluster whose workers come and go.
constexpr size_t kMaxDepartedWorkerCount = 1000;
constexpr TimeUs kCollectorAbsenceUs = 3 * kSecond;

void add_notes(const State& state, const Job& job, pb::JobStatus* status) {
  const auto accepts_work = [&](WorkerIndex index) { return state.get_worker(index).accepts_work(); };
  if (state.is_in_grace_period()) {
    status->add_notes(
        fmt::format("waiting for {} workers to report after a scheduler restart", state.awaited_worker_count));
  } else if (job.is_stopped) {
    status->add_notes(
        fmt::format("no further task starts, because max_failed_tasks={}", job.graph->get_max_failed_tasks()));
  } else if (job.counts.open_task_count > 0 && std::ranges::none_of(state.live_workers, accepts_work)) {
    status->add_notes("no worker is active");
  } else if (const RankQueue& unfit = job.placement.unfit_queue; !unfit.empty()) {
    status->add_notes(fmt::format("{} tasks fit no connected worker: {}", unfit.size(),
                                  describe_unfit_task(state, job, job.plan->task_order[*unfit.begin()])));
  }
  if (job.uploads.open_task_count > 0) {
    status->add_notes(fmt::format("waiting for the upload of {} input files", job.uploads.open_task_count));
  }
  if (!job.collectable_results.empty() && !has_collector(state, job)) {
    status->add_notes(fmt::format("{} results are waiting for a collector: run `handoff collect {} --results DIR`",
                                  job.collectable_results.size(), job.get_id()));
  }
  const auto missing_objects = get_missing_objects(state, job);
  const auto missing =
      std::ranges::find_if(missing_objects, [&](const auto& entry) { return entry.second > state.now; });
  if (missing != missing_objects.end()) {
    status->add_notes(fmt::format("{} cannot be remade; waiting {} more for a holder to return",
                                  job.graph->get_object_name(get_index(missing->first)),
                                  format_duration(missing->second - state.now)));
  }
}

const char* get_worker_state(const WorkerEntry& worker) {
  switch (worker.session) {
    case SessionState::kLost:
      return worker.record.is_drained() ? "drained" : "lost";
    case SessionState::kAwaited:
    case SessionState::kDisconnected:
      return "disconnected";
    case SessionState::kConnecting:
      return "connecting";
    case SessionState::kActive:
      break;
  }
  if (worker.unreachable_until != 0) return "unreachable";
  if (worker.record.is_draining()) return "draining";
  return worker.suspended_until != 0 ? "suspended" : "active";
}

}  // namespace

bool has_collector(const State& state, const Job& job) {
  return job.last_collect_at != 0 && state.now - job.last_collect_at <= kCollectorAbsenceUs;
}

std::string describe_unfit_task(const State& state, const Job& job, TaskIndex task) {
  uint32_t max_cpus = 0;
  uint64_t max_memory_bytes = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!worker.accepts_work()) continue;
    max_cpus = std::max(max_cpus, worker.cpus);
    max_memory_bytes = std::max(max_memory_bytes, worker.memory_bytes);
  }
  const TaskSettings& settings = job.graph->get_settings(task);
  return fmt::format("task {} needs cpus={} and memory={}, and the active workers have at most cpus={} and memory={}",
                     job.graph->get_task_name(task), settings.cpus, format_size(settings.memory_bytes), max_cpus,
                     format_size(max_memory_bytes));
}

pb::JobStatus build_job_status(const State& state, const Job& job) {
  const Ledger& ledger = job.ledger;
  pb::JobStatus status = ledger.final_status.value_or(pb::JobStatus());
  status.set_token(ledger.token);
  if (!job.is_live()) return status;
  const auto count_tasks = [&](TaskState task_state) {
    return job.counts.tasks_by_state[static_cast<int>(task_state)];
  };
  status.set_id(ledger.id);
  *status.mutable_results_directory() = ledger.totals.results_directory();
  status.set_name(job.graph->get_name());
  status.set_priority(job.graph->get_priority());
  status.set_state(job.counts.open_task_count > 0 && !job.is_stopped ? "running" : "collecting");
  pb::TaskCounts& counts = *status.mutable_task_counts();
  counts.set_waiting(count_tasks(TaskState::kPending) - job.ready_task_count);
  counts.set_ready(job.ready_task_count);
  counts.set_running(count_tasks(TaskState::kAssigned) + count_tasks(TaskState::kSaving));
  counts.set_finished(count_tasks(TaskState::kDone));
  counts.set_failed(count_tasks(TaskState::kFailed));
  status.set_attempt_count(job.counts.attempt_count);
  status.set_rerun_count(job.counts.rerun_count);
  status.set_bytes_written(ledger.totals.bytes_written());
  *status.mutable_unreproduced_fingerprints() = job.ledger.totals.unreproduced_fingerprints();
  status.set_bytes_transferred(ledger.totals.bytes_transferred());
  status.set_peak_bytes_stored(ledger.totals.peak_bytes_stored());
  status.set_bytes_stored(job.bytes_stored);
  status.set_task_seconds(to_seconds(static_cast<TimeUs>(ledger.totals.task_time_us())));
  status.set_rerun_seconds(to_seconds(static_cast<TimeUs>(ledger.totals.rerun_time_us())));
  status.set_result_count(job.counts.result_count);
  status.set_kept_result_count(job.graph->get_kept_result_count());
  status.set_delivered_result_count(job.counts.delivered_result_count);
  status.set_uncollected_result_count(job.collectable_results.size());
  status.set_submitted_at_unix_ms(ledger.submitted_at_unix_ms);
  status.set_elapsed_seconds(static_cast<double>(std::max<int64_t>(0, state.unix_ms - ledger.submitted_at_unix_ms)) /
                             1000);
  for (const std::string& error : ledger.errors) status.add_errors(error);
  for (uint32_t index = 0; index < job.arrays.size() && status.arrays_size() < int{kMaxArrayCount}; ++index) {
    const ArrayProgress& progress = job.arrays[index];
    if (progress.task_count == 0) continue;
    pb::ArrayStatus& array = *status.add_arrays();
    array.set_name(job.graph->get_array(index).name);
    array.set_task_count(progress.task_count);
    array.set_finished(progress.finished_count);
    array.set_failed(progress.failed_count);
    array.set_running(progress.running_count);
    array.set_mean_run_seconds(static_cast<double>(progress.run_time_ms) / 1000 /
                               std::max(progress.finished_count, 1U));
  }
  add_notes(state, job, &status);
  return status;
}

void list_workers(const State& state, pb::ClientReply* reply) {
  // A worker that is gone is hidden by a later one with its name.
  absl::flat_hash_map<std::string_view, WorkerIndex> latest_indexes;
  for (const auto& worker : state.workers) latest_indexes[worker->get_name()] = worker->index;
  size_t departed_count = state.workers.size() - state.live_workers.size();
  for (const auto& worker : state.workers) {
    if (!worker->is_live() && departed_count-- > kMaxDepartedWorkerCount) continue;
    if (worker->connection == 0 && latest_indexes.at(worker->get_name()) != worker->index) continue;
    pb::WorkerStatus& status = *reply->add_workers();
    status.set_name(worker->get_name());
    status.set_state(get_worker_state(*worker));
    status.set_bytes_stored(worker->last_heartbeat.bytes_stored());
    status.set_bytes_sent(std::max(worker->last_heartbeat.bytes_sent(), worker->transfers.sent_bytes));
    status.set_bytes_received(std::max(worker->last_heartbeat.bytes_received(), worker->transfers.received_bytes));
    status.set_orphan_count(worker->last_heartbeat.orphan_count());
    status.set_address(worker->data_address);
    status.set_cpus(worker->cpus);
    status.set_memory_bytes(worker->memory_bytes);
    status.set_disk_limit_bytes(worker->capacity_bytes);
    status.set_attempt_count(worker->attempts.size());
    status.set_replica_count(worker->replicas.size());
    status.set_peak_bytes_stored(worker->peak_bytes_stored);
    status.set_loss_count(worker->record.loss_count());
  }
}

}  // namespace handoff
