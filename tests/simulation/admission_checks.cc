// The part of PromiseChecker that decides whether a job may fail for lack of disk space.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "simulation/disk_demand.h"
#include "simulation/promise_checker.h"
#include "simulation/task_command.h"

namespace handoff::simulation {
namespace {

// Returns, by object, whether it is a committed output that a consumer or the collector has yet to read.
std::vector<bool> find_saved_objects(const JobHistory& job) {
  std::vector<bool> is_saved(job.graph.get_object_count());
  for (ObjectIndex object = 0; object < is_saved.size(); ++object) {
    const TaskIndex producer = job.graph.get_producer(object);
    const bool exists =
        job.graph.get_settings(producer).is_upload || job.journaled.tasks[producer].committed_attempt != 0;
    is_saved[object] = exists && job.is_needed(object);
  }
  return is_saved;
}

// Counts the needed objects with their mandatory copies, and each assigned task like the job's largest one.
uint64_t count_held_bytes(const JobHistory& job) {
  const DiskDemand demand(job.graph);
  const std::vector<bool> is_saved = find_saved_objects(job);
  uint64_t saved_bytes = 0, max_task_bytes = 0, assigned_count = 0;
  for (TaskIndex task = 0; task < job.graph.get_task_count(); ++task) {
    const TaskRow& row = job.journaled.tasks[task];
    const uint64_t copy_count = job.get_rerun_mode(task) == RerunMode::kNever ? 2 : 1;
    const bool is_held = copy_count == 2 && (row.committed_attempt != 0 || job.graph.get_settings(task).is_upload);
    uint64_t task_bytes = 0;
    for (const ObjectIndex output : job.graph.get_outputs(task)) {
      task_bytes += demand.get_object_bytes(output);
      if (is_saved[output] || is_held) saved_bytes += copy_count * demand.get_object_bytes(output);
    }
    max_task_bytes = std::max(max_task_bytes, task_bytes);
    if (row.state == TaskState::kAssigned) assigned_count += copy_count;
  }
  return saved_bytes + assigned_count * max_task_bytes;
}

}  // namespace

std::vector<bool> PromiseChecker::find_remaining_tasks(const JobHistory& job, std::vector<bool>& is_stored) const {
  std::vector<bool> is_remaining(job.graph.get_task_count());
  for (const TaskIndex task : job.graph.get_topological_order() | std::views::reverse) {
    const TaskRow& row = job.journaled.tasks[task];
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

uint64_t PromiseChecker::find_largest_disk(const JobHistory& job, std::span<const TaskIndex> tasks) const {
  uint64_t disk_limit_bytes = 0;
  for (uint32_t worker = 0; worker < world_.workers.size(); ++worker) {
    const WorkerSettings& settings = world_.scenario.workers[worker];
    const auto can_run_task = [&](TaskIndex task) {
      return job.graph.get_settings(task).cpus <= settings.cpus &&
             job.graph.get_settings(task).memory_bytes <= settings.memory_bytes;
    };
    if (has_had_lease_[worker] && replicas_.is_healthy(worker, turn_time_) &&
        std::ranges::all_of(tasks, can_run_task)) {
      disk_limit_bytes = std::max(disk_limit_bytes, settings.disk_limit_bytes);
    }
  }
  return disk_limit_bytes;
}

bool PromiseChecker::has_event(const JobHistory& job, TaskIndex task, std::string_view text) const {
  return std::ranges::any_of(turn_events_, [&](const pb::JournalRecord& record) {
    const pb::JobEvent& event = record.event().event();
    return record.event().job() == job.journaled.id && event.task() == job.graph.get_task_name(task) &&
           event.message().find(text) != std::string::npos;
  });
}

bool PromiseChecker::may_be_oversized(const JobHistory& job, TaskIndex task) const {
  if (!job.scenario.may_exceed_disks || !has_event(job, task, "does not fit on a worker's disk")) return false;
  const std::vector<uint64_t> sizes = parse_task_command(job.graph, task).output_sizes;
  return 2 * std::reduce(sizes.begin(), sizes.end()) > find_largest_disk(job, {&task, 1}) && describe_fit(job).empty();
}

bool PromiseChecker::may_be_unadmitted(const JobHistory& job, TaskIndex task, const AttemptHistory& attempt) const {
  if (!attempt.outputs || job.graph.get_settings(task).disk_hint_bytes > 0) return false;
  if (!has_event(job, task, "earlier tasks need the disk space")) return false;
  uint64_t held_bytes = 0;
  for (const auto& [object, content] : *attempt.outputs) {
    held_bytes += content.size_bytes * (job.get_rerun_mode(task) == RerunMode::kNever ? 2 : 1);
  }
  for (const JobHistory& other : jobs_ | std::views::values | std::views::filter(&JobHistory::is_live)) {
    held_bytes += count_held_bytes(other);
  }
  return 2 * held_bytes > find_largest_disk(job, {});
}

std::string PromiseChecker::describe_fit(const JobHistory& job) const {
  const uint64_t disk_limit_bytes = find_largest_disk(job, job.graph.get_topological_order());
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
  const uint64_t whole_bytes = demand.compute_peak_bytes() + other_upload_bytes;
  const uint64_t peak_bytes =
      replicas_.count_affected_workers() > 0 ? remaining_bytes : std::min(remaining_bytes, whole_bytes);
  if (peak_factor * peak_bytes > disk_limit_bytes) return "";
  return fmt::format("{} times its {} peak_bytes={} fits disk_limit_bytes={}", peak_factor,
                     peak_bytes == remaining_bytes ? "remaining" : "whole", peak_bytes, disk_limit_bytes);
}

}  // namespace handoff::simulation
