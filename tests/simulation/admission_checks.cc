// The part of PromiseChecker that decides whether a job may fail for lack of disk space.
#include <algorithm>
#include <ranges>

#include "simulation/disk_demand.h"
#include "simulation/promise_checker.h"

namespace handoff::simulation {
namespace {

bool can_run_every_task(const WorkerSettings& worker, const JobGraph& graph) {
  return std::ranges::all_of(std::views::iota(TaskIndex{0}, graph.get_task_count()), [&](TaskIndex task) {
    return graph.get_settings(task).cpus <= worker.cpus && graph.get_settings(task).memory_bytes <= worker.memory_bytes;
  });
}

// Returns, by object, whether it is a committed output that a consumer or the collector has yet to read.
std::vector<bool> find_saved_objects(const JobHistory& job) {
  std::vector<bool> is_saved(job.graph.get_object_count());
  for (ObjectIndex object = 0; object < is_saved.size(); ++object) {
    const TaskIndex producer = job.graph.get_producer(object);
    const bool exists = job.graph.get_settings(producer).is_upload || job.ledger.tasks[producer].committed_attempt != 0;
    is_saved[object] = exists && job.is_needed(object);
  }
  return is_saved;
}

}  // namespace

std::vector<bool> PromiseChecker::find_remaining_tasks(const JobHistory& job, std::vector<bool>& is_stored) const {
  std::vector<bool> is_remaining(job.graph.get_task_count());
  for (const TaskIndex task : job.graph.get_topological_order() | std::views::reverse) {
    const TaskRow& row = job.ledger.tasks[task];
    const bool is_upload = job.graph.get_settings(task).is_upload;
    is_remaining[task] = !is_upload && row.state < TaskState::kDone;
    for (const ObjectIndex output : job.graph.get_outputs(task)) {
      const bool is_read = std::ranges::any_of(job.graph.get_consumers(output),
                                               [&](TaskIndex consumer) { return is_remaining[consumer]; });
      if (!is_read && !is_stored[output]) continue;
      if (is_upload || (row.committed_attempt != 0 && find_healthy_holder(job, output))) {
        is_stored[output] = true;
      } else {
        is_remaining[task] = true;
      }
    }
  }
  return is_remaining;
}

void PromiseChecker::check_disk_failure(const JobHistory& job) const {
  uint64_t disk_limit_bytes = 0;
  for (uint32_t worker = 0; worker < world_.workers.size(); ++worker) {
    const WorkerSettings& settings = world_.scenario.workers[worker];
    if (has_had_lease_[worker] && replicas_.is_healthy(worker, turn_time_) && can_run_every_task(settings, job.graph)) {
      disk_limit_bytes = std::max(disk_limit_bytes, settings.disk_limit_bytes);
    }
  }
  const DiskDemand demand(job.graph);
  uint64_t other_upload_bytes = 0, other_saved_bytes = 0;
  const uint64_t peak_factor = demand.get_peak_factor();
  for (const JobHistory& other : jobs_ | std::views::values) {
    if (&other == &job || !other.is_live()) continue;
    const DiskDemand other_demand(other.graph);
    const std::vector<bool> is_saved = find_saved_objects(other);
    for (ObjectIndex object = 0; object < is_saved.size(); ++object) {
      if (is_saved[object]) other_saved_bytes += other_demand.get_object_bytes(object);
    }
    other_upload_bytes += other_demand.get_upload_bytes();
  }

  std::vector<bool> is_stored = find_saved_objects(job);
  const std::vector<bool> is_remaining = find_remaining_tasks(job, is_stored);
  const uint64_t remaining_bytes = demand.compute_peak_bytes(is_remaining, is_stored) + other_saved_bytes;
  SIMULATION_EXPECT(
      peak_factor * remaining_bytes > disk_limit_bytes,
      "admission: job={} fails for space, but {} times its remaining peak_bytes={} fits disk_limit_bytes={}",
      job.ledger.id, peak_factor, remaining_bytes, disk_limit_bytes);
  if (replicas_.count_affected_workers() > 0) return;
  const uint64_t peak_bytes = demand.compute_peak_bytes() + other_upload_bytes;
  SIMULATION_EXPECT(
      peak_factor * peak_bytes > disk_limit_bytes,
      "admission: job={} fails for space without a loss, but {} times its peak_bytes={} fits disk_limit_bytes={}",
      job.ledger.id, peak_factor, peak_bytes, disk_limit_bytes);
}

}  // namespace handoff::simulation
