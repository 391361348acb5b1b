#include "scheduler/api/status.h"
#include "scheduler/core/imports.h"

#include <absl/time/time.h>

#include "base/units.h"

namespace handoff {
namespace {

// Whether `worker` would be lost by now, if the silence could not be the scheduler's own fault.
bool is_loss_overdue(const CoreView& core, const WorkerEntry& worker) {
  return core.get_time() - worker.last_heard_at > get_loss_timeout(core.get_options().lease_us);
}

bool are_all_workers_silent(const CoreView& core) {
  const auto is_silent = [&](WorkerIndex index) { return is_loss_overdue(core, core.get_worker(index)); };
  return !core.get_live_workers().empty() && std::ranges::all_of(core.get_live_workers(), is_silent);
}

// Bounds the listing, the dashboard and the Prometheus series of a cluster whose workers come and go.
constexpr size_t kMaxDepartedWorkerCount = 1000;

void add_notes(const CoreView& core, const Policy& policy, const Job& job, pb::JobStatus* status) {
  const auto accepts_work = [&](WorkerIndex index) { return core.get_worker(index).accepts_work(); };
  const bool has_active_worker = std::ranges::any_of(core.get_live_workers(), accepts_work);
  if (core.get_awaited_worker_count() > 0) {
    status->add_notes(
        fmt::format("waiting for {} workers to report after a scheduler restart", core.get_awaited_worker_count()));
  } else if (job.is_stopped && !job.totals.submit_error().empty()) {
    status->add_notes("no further task starts, because " + job.totals.submit_error());
  } else if (job.is_stopped) {
    status->add_notes(
        fmt::format("no further task starts, because max_failed_tasks={}", job.graph->get_max_failed_tasks()));
  } else if (awaits_environment(job)) {
    status->set_state("running");
    status->add_notes(
        "no worker that fits a task is active; one must confirm the environment of the results that --resume kept");
  } else if (job.counts.open_task_count > 0 && are_all_workers_silent(core)) {
    status->add_notes("all workers are silent; none counts as lost until one returns or another joins");
  } else if (job.counts.open_task_count > 0 && !has_active_worker) {
    status->add_notes("no worker is active");
  } else if (const auto [count, task] = policy.count_unfit_tasks(job); count > 0) {
    status->add_notes(fmt::format("{} tasks fit no connected worker: {}", count, describe_unfit_task(core, job, task)));
  }
  if (std::string note = core.describe_protection_wait(job); !note.empty()) status->add_notes(std::move(note));
  if (std::string note = policy.describe_risk(job); !note.empty()) status->add_notes(std::move(note));
  // The search for space may resume a draining worker, but the job then lacks a worker and not a larger disk.
  if (has_active_worker && !job.stall.note.empty()) status->add_notes(job.stall.note);
  if (const std::vector<std::string> names = core.list_absent_workers();
      !names.empty() && job.assigned_cpus == 0 && job.counts.open_task_count > 0) {
    status->add_notes(
        fmt::format("{} stopped workers are expected to return, such as {}; nothing fails for their "
                    "absence until it has lasted {}",
                    names.size(), names.front(), format_duration(get_absence_timeout(core.get_options()))));
  }
  if (const uint32_t count = job.delayed_task_count - count_delays_for_outages(job); count > 0) {
    status->add_notes(fmt::format("{} tasks wait for their retry_delay", count));
  }
  if (!job.background_processes.empty()) {
    const auto& [task, processes] = *job.background_processes.begin();
    status->add_notes(fmt::format(
        "{} tasks wait for background processes, which background = \"kill\" would end: task {} waits for {}",
        job.background_processes.size(), job.graph->get_task_name(task), processes));
  }
  const uint32_t kept_result_count = job.counts.open_kept_result_count;
  if (job.counts.open_upload_count > kept_result_count && job.totals.submit_error().empty()) {
    status->add_notes(
        fmt::format("waiting for the upload of {} input files", job.counts.open_upload_count - kept_result_count));
  }
  if (kept_result_count > 0 && !job.has_collector(core.get_time())) {
    status->add_notes(fmt::format(
        "{} results that --resume kept are waiting for their upload: run `handoff collect {} --results DIR`",
        kept_result_count, job.get_id()));
  }
  if (!job.collectable_results.empty() && !job.has_collector(core.get_time())) {
    status->add_notes(fmt::format("{} results are waiting for a collector: run `handoff collect {} --results DIR`",
                                  job.collectable_results.size(), job.get_id()));
  }
  if (!job.collectable_results.empty()) {
    for (const WorkerIndex index : job.objects[*job.collectable_results.begin()].holders) {
      const WorkerEntry& holder = core.get_worker(index);
      if (holder.health.push_failed_until <= core.get_time()) continue;
      status->add_notes(fmt::format("a client has failed to exchange data with worker {} at {}, which holds a result",
                                    holder.get_name(), holder.data_address));
      break;
    }
  }
  const auto missing_objects = core.get_missing_objects(job);
  const auto missing =
      std::ranges::find_if(missing_objects, [&](const auto& entry) { return entry.second > core.get_time(); });
  if (missing == missing_objects.end()) return;
  const std::string name = job.graph->get_object_name(get_index(missing->first));
  for (const WorkerIndex index : core.get_live_workers()) {
    const WorkerEntry& holder = core.get_worker(index);
    if (!std::ranges::binary_search(holder.health.unreachable_replicas, missing->first)) continue;
    return status->add_notes(
        fmt::format("{} cannot be recomputed; waiting for a holder to return: no peer can reach worker {} at {}", name,
                    holder.get_name(), holder.data_address));
  }
  status->add_notes(fmt::format(
      "{} cannot be recomputed; waiting {} more for a holder to return", name,
      format_duration(missing->second - core.get_time() + core.get_remaining_absence(job, missing->first))));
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
  if (worker.is_unreachable()) return "unreachable";
  if (worker.record.is_draining()) return "draining";
  return worker.health.exclusion != Exclusion::kNone ? "suspended" : "active";
}

}  // namespace

std::string describe_unfit_task(const CoreView& core, const Job& job, TaskIndex task) {
  const Demand demand = job.get_demand(task);
  uint32_t max_cpus = 0;
  uint64_t max_memory_bytes = 0;
  ResourceCounts max_counts;
  for (const WorkerIndex index : core.get_live_workers()) {
    const WorkerEntry& worker = core.get_worker(index);
    if (!worker.accepts_work()) continue;
    if (worker.can_fit(demand)) return {};
    max_cpus = std::max(max_cpus, worker.cpus);
    max_memory_bytes = std::max(max_memory_bytes, worker.memory_bytes);
    for (const auto& [name, count] : worker.resources) max_counts[name] = std::max(max_counts[name], count);
  }
  std::string needed_resources;
  std::string offered_resources;
  for (const auto& [name, count] : demand.resources) {
    needed_resources += fmt::format(" and {}={}", name, count);
    offered_resources += fmt::format(" and {}={}", name, max_counts[name]);
  }
  return fmt::format(
      "task {} needs cpus={} and memory={}{}, and the active workers have at most cpus={} and memory={}{}",
      job.graph->get_task_name(task), demand.cpus, format_size(demand.memory_bytes), needed_resources, max_cpus,
      format_size(max_memory_bytes), offered_resources);
}

pb::JobStatus build_job_status(const Core& core, const Job& job) {
  pb::JobStatus status = core.get_view().summarize_job(job);
  if (status.state() == "held") {
    status.add_notes(fmt::format(
        "it holds {} of outputs until {}: correct the job and run it with --resume and the same --results, or free "
        "them with `handoff cancel {}`",
        format_size(status.bytes_stored()),
        absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::FromUnixMillis(status.held_until_unix_ms()),
                         absl::UTCTimeZone()),
        job.get_id()));
  } else if (job.is_live()) {
    add_notes(core.get_view(), core.get_policy(), job, &status);
    core.get_policy().add_etas(job, &status);
  }
  for (std::string& note : core.get_view().list_storage_notes(job)) status.add_notes(std::move(note));
  return status;
}

pb::WorkerStatus describe_worker(const WorkerEntry& worker, const Policy& policy) {
  pb::WorkerStatus status;
  status.set_name(worker.get_name());
  status.set_state(get_worker_state(worker));
  status.set_bytes_stored(worker.last_heartbeat.bytes_stored());
  status.set_bytes_sent(std::max(worker.last_heartbeat.bytes_sent(), worker.outgoing.finished_bytes));
  status.set_bytes_received(std::max(worker.last_heartbeat.bytes_received(), worker.incoming.finished_bytes));
  status.set_orphan_count(worker.last_heartbeat.orphan_count());
  // A heartbeat has disk_limit_bytes=0 only while the disk is full.
  status.set_is_heartbeat_awaited(worker.last_heartbeat.disk_limit_bytes() == 0 &&
                                  worker.last_heartbeat.busy_us() == 0 && worker.last_heartbeat.orphan_count() == 0);
  status.set_address(worker.data_address);
  status.set_zone(policy.describe_zone(worker));
  status.set_cpus(worker.cpus);
  status.set_memory_bytes(worker.memory_bytes);
  status.set_disk_limit_bytes(worker.capacity_bytes);
  status.set_attempt_count(worker.attempts.size());
  status.set_replica_count(worker.replicas.size());
  status.set_peak_bytes_stored(worker.peak_bytes_stored);
  status.set_loss_count(worker.record.loss_count());
  return status;
}

void list_workers(const CoreView& core, const Policy& policy, pb::ClientReply* reply) {
  // A worker that is gone is hidden by the last one to connect with its name, which takes over its count of losses.
  absl::flat_hash_map<std::string_view, WorkerIndex> latest_indexes;
  for (WorkerIndex index = 0; index < core.get_worker_count(); ++index) {
    const WorkerEntry& worker = core.get_worker(index);
    WorkerIndex& latest = latest_indexes.try_emplace(worker.get_name(), index).first->second;
    if (worker.record.hello_position() >= core.get_worker(latest).record.hello_position()) latest = index;
  }
  const auto is_hidden = [&](const WorkerEntry& worker) {
    return worker.connection == 0 && latest_indexes.at(worker.get_name()) != worker.index;
  };
  absl::flat_hash_map<std::string_view, uint32_t> hidden_loss_counts;
  size_t departed_count = core.get_worker_count() - core.get_live_workers().size();
  for (WorkerIndex index = 0; index < core.get_worker_count(); ++index) {
    const WorkerEntry& worker = core.get_worker(index);
    if (is_hidden(worker)) hidden_loss_counts[worker.get_name()] += worker.record.loss_count();
  }
  for (WorkerIndex index = 0; index < core.get_worker_count(); ++index) {
    const WorkerEntry* worker = &core.get_worker(index);
    if (!worker->is_live() && departed_count-- > kMaxDepartedWorkerCount) continue;
    if (is_hidden(*worker)) continue;
    pb::WorkerStatus& status = *reply->add_workers() = describe_worker(*worker, policy);
    if (worker->connection != 0 && is_loss_overdue(core, *worker)) status.set_state("disconnected");
    status.set_loss_count(worker->record.loss_count() + std::exchange(hidden_loss_counts[worker->get_name()], 0));
    if (worker->connection == 0 && worker->no_loss_before > core.get_time())
      status.set_awaited_lease_seconds(to_seconds(worker->no_loss_before - core.get_time()));
  }
}

}  // namespace handoff
