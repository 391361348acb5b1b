// The part of PromiseChecker that decides whether a job may fail for lack of disk space.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "simulation/disk_demand.h"
#include "simulation/promise_checker.h"
#include "simulation/task_command.h"
#include "simulation/worker_machine.h"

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

// Counts one copy of each of those objects, and of the other outputs of the tasks that satisfy `is_held`.
uint64_t count_stored_bytes(const JobHistory& job, const std::function<bool(TaskIndex)>& is_held) {
  const DiskDemand demand(job.graph);
  const std::vector<bool> is_saved = find_saved_objects(job);
  uint64_t bytes = 0;
  for (ObjectIndex object = 0; object < is_saved.size(); ++object) {
    if (is_saved[object] || is_held(job.graph.get_producer(object))) bytes += demand.get_object_bytes(object);
  }
  return bytes;
}

// The job may retain anything that it cannot recompute.
uint64_t count_saved_bytes(const JobHistory& job) {
  return count_stored_bytes(job, [&](TaskIndex task) {
    return job.get_rerun_mode(task) == RerunMode::kNever && job.journaled.tasks[task].committed_attempt != 0 &&
           !job.graph.get_settings(task).is_kept;
  });
}

// Counts the outputs of rerun=never that a job with hold_on_failure keeps to its end, because a task that has failed or
// lacked an input may read them after a takeover.
uint64_t count_kept_bytes(const JobHistory& job) {
  const DiskDemand demand(job.graph);
  std::vector<bool> is_unsuccessful;
  for (const TaskRow& row : job.journaled.tasks) is_unsuccessful.push_back(row.is_unsuccessful());
  uint64_t bytes = 0;
  for (ObjectIndex object = 0; job.graph.get_hold_on_failure_ms() > 0 && object < job.graph.get_object_count();
       ++object) {
    if (job.is_never_output(object) && job.journaled.tasks[job.graph.get_producer(object)].committed_attempt != 0 &&
        (demand.may_rerun_consumer(object, is_unsuccessful) ||
         std::ranges::any_of(job.graph.get_consumers(object),
                             [&](TaskIndex task) -> bool { return is_unsuccessful[task]; })))
      bytes += demand.get_object_bytes(object);
  }
  return bytes;
}

uint64_t count_output_bytes(const JobHistory& job, TaskIndex task) {
  if (job.graph.get_settings(task).is_upload) return 0;
  const std::vector<uint64_t> sizes = parse_task_command(job.graph, task).output_sizes;
  return std::reduce(sizes.begin(), sizes.end());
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

// Returns the space in which one worker could run any open task while it holds every object that the job needs, cannot
// recompute, or may retain for a rollback. The second copies take no more than that on another worker.
uint64_t count_redundant_demand_bytes(const JobHistory& job) {
  uint64_t max_task_bytes = 0;
  for (TaskIndex task = 0; task < job.graph.get_task_count(); ++task) {
    if (job.journaled.tasks[task].state < TaskState::kDone)
      max_task_bytes = std::max(max_task_bytes, count_output_bytes(job, task));
  }
  const auto is_held = [&](TaskIndex task) {
    const TaskRow& row = job.journaled.tasks[task];
    return row.rerun_count > 0 || (job.get_rerun_mode(task) == RerunMode::kNever && row.committed_attempt != 0);
  };
  return count_stored_bytes(job, is_held) + max_task_bytes;
}

// Returns the most space that admission may keep free for a job that has not started: that of its hints and uploads,
// half of the disk if a task has no hint, and never more than the disk.
uint64_t count_promised_bytes(const JobHistory& job, uint64_t disk_limit_bytes) {
  uint64_t known_bytes = 2 * DiskDemand(job.graph).get_upload_bytes(), min_bytes = 0;
  for (TaskIndex task = 0; task < job.graph.get_task_count(); ++task) {
    const TaskSettings& settings = job.graph.get_settings(task);
    if (settings.is_upload || job.graph.get_output_count(task) == 0) continue;
    known_bytes += settings.disk_hint_bytes * (settings.rerun == RerunMode::kNever ? 2 : 1);
    if (settings.disk_hint_bytes == 0) min_bytes = disk_limit_bytes / 2;
  }
  return std::clamp(known_bytes, min_bytes, disk_limit_bytes);
}

uint64_t get_smallest_disk(const Scenario& scenario) {
  return std::ranges::min(scenario.workers, {}, &WorkerSettings::disk_limit_bytes).disk_limit_bytes;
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
      if (is_upload || (row.committed_attempt != 0 && (job.is_absent(output) || find_healthy_holder(job, output)))) {
        is_stored[output] = true;
      } else {
        is_remaining[task] = true;
      }
    }
  }
  const DiskDemand demand(job.graph);
  for (ObjectIndex object = 0; object < is_stored.size(); ++object) {
    const TaskIndex producer = job.graph.get_producer(object);
    const bool exists =
        job.graph.get_settings(producer).is_upload || job.journaled.tasks[producer].committed_attempt != 0;
    if (exists && demand.is_irreplaceable(object) && demand.may_rerun_consumer(object, is_remaining))
      is_stored[object] = true;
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
    if (first_lease_times_[worker] && replicas_.is_healthy(worker, turn_time_) &&
        std::ranges::all_of(tasks, can_run_task)) {
      disk_limit_bytes = std::max(disk_limit_bytes, settings.disk_limit_bytes);
    }
  }
  return disk_limit_bytes;
}

uint64_t PromiseChecker::sum_over_live_jobs(uint64_t (*count_bytes)(const JobHistory&)) const {
  uint64_t bytes = 0;
  for (const JobHistory& job : jobs_ | std::views::values) bytes += job.is_live() ? count_bytes(job) : 0;
  return bytes;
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
  const uint64_t output_bytes = count_output_bytes(job, task);
  const uint64_t disk_limit_bytes = find_largest_disk(job, {&task, 1});
  const uint64_t saved_bytes = sum_over_live_jobs(count_saved_bytes);
  return !job.attempts[task].empty() && 2 * output_bytes > disk_limit_bytes &&
         saved_bytes + output_bytes > disk_limit_bytes && describe_fit(job).empty();
}

void PromiseChecker::check_unadmitted_attempt(JobHistory& job, TaskIndex task, const AttemptHistory& attempt) {
  const std::string subject =
      fmt::format("admission: the outputs of job={} task={} are discarded", job.journaled.id, task);
  SIMULATION_EXPECT(job.graph.get_settings(task).disk_hint_bytes == 0, "{} despite its disk hint", subject);
  uint64_t output_bytes = 0;
  for (const auto& [object, content] : *attempt.outputs) output_bytes += content.size_bytes;
  // A discard shows the size, which a later attempt exceeds only by writing an output that was absent.
  const auto earlier = job.unadmitted_bytes.find(task);
  SIMULATION_EXPECT(earlier == job.unadmitted_bytes.end() || output_bytes > earlier->second, "{} twice", subject);
  job.unadmitted_bytes[task] = output_bytes;
  const uint64_t held_bytes =
      sum_over_live_jobs(count_held_bytes) + output_bytes * (job.get_rerun_mode(task) == RerunMode::kNever ? 2 : 1);
  const uint64_t disk_limit_bytes = std::max(find_largest_disk(job, {}), get_smallest_disk(world_.scenario));
  SIMULATION_EXPECT(2 * held_bytes > disk_limit_bytes, "{} with held_bytes={} and disk_limit_bytes={}", subject,
                    held_bytes, disk_limit_bytes);
}

void PromiseChecker::check_space_shortage(const JobHistory& job) const {
  const uint64_t demand_bytes = sum_over_live_jobs(count_redundant_demand_bytes);
  const uint64_t disk_limit_bytes = get_smallest_disk(world_.scenario);
  SIMULATION_EXPECT(
      demand_bytes > disk_limit_bytes,
      "promise 3: job={} deletes the outputs that a rerun replaces, but demand_bytes={} fit disk_limit_bytes={}",
      job.journaled.id, demand_bytes, disk_limit_bytes);
}

int64_t PromiseChecker::count_adoptable_bytes(const JobHistory& job) const {
  uint64_t other_bytes = 0, max_output_bytes = 0;
  for (const JobHistory& other : jobs_ | std::views::values) {
    if (other.is_live() && &other != &job && &other != job.held_job) other_bytes += count_held_bytes(other);
    for (TaskIndex task = 0; task < other.graph.get_task_count(); ++task)
      max_output_bytes = std::max(max_output_bytes, count_output_bytes(other, task));
    max_output_bytes = std::max(max_output_bytes, DiskDemand(other.graph).get_upload_bytes());
  }
  const uint64_t disk_limit_bytes = std::max(find_largest_disk(job, {}), get_smallest_disk(world_.scenario));
  uint64_t pool_bytes = disk_limit_bytes;
  // Without faults the scheduler knows every disk, and can fill each except for the size of one output.
  if (replicas_.count_affected_workers() == 0 &&
      std::ranges::all_of(first_lease_times_, &std::optional<TimeUs>::has_value)) {
    uint64_t packed_bytes = 0;
    for (const WorkerSettings& worker : world_.scenario.workers) packed_bytes += worker.disk_limit_bytes;
    packed_bytes -= std::min(packed_bytes, max_output_bytes * world_.workers.size());
    pool_bytes = std::max(pool_bytes, packed_bytes);
  }
  return static_cast<int64_t>(pool_bytes) -
         static_cast<int64_t>(other_bytes + count_promised_bytes(job, disk_limit_bytes));
}

void PromiseChecker::observe_refused_submit(uint32_t job_index, TimeUs request_time) {
  uint64_t disk_limit_bytes = get_smallest_disk(world_.scenario);
  for (const auto& machine : world_.workers) {
    if (first_lease_times_[machine->index].value_or(request_time) < request_time &&
        replicas_.is_healthy(machine->index, request_time)) {
      disk_limit_bytes = std::max(disk_limit_bytes, machine->settings.disk_limit_bytes);
    }
  }
  const uint64_t upload_bytes = DiskDemand(*world_.scenario.jobs[job_index].graph).get_upload_bytes();
  SIMULATION_EXPECT(upload_bytes > disk_limit_bytes,
                    "admission: a submit is refused, but its upload_bytes={} fit disk_limit_bytes={}", upload_bytes,
                    disk_limit_bytes);
}

void PromiseChecker::observe_space_wait(JobId id) {
  JobHistory& job = get_job(id);
  const std::string fit = describe_fit(job);
  // Minimal disks have the space for the peak, but not for another live job, for what a hold keeps, or to repeat a task
  // beside the outputs of later ones. describe_fit then computes what remains.
  const bool has_repeated_task = std::ranges::any_of(job.journaled.tasks, [](const TaskRow& row) {
    return row.rerun_count > 0 || (row.has_committed() && is_open(row.state));
  });
  const bool has_other_bytes = std::ranges::count_if(jobs_ | std::views::values, &JobHistory::is_live) > 1 ||
                               count_kept_bytes(job) > 0 || has_repeated_task;
  const bool may_lack_space = job.scenario.may_exceed_disks && (!job.scenario.has_minimal_disks || has_other_bytes);
  SIMULATION_EXPECT(may_lack_space && fit.empty(), "admission: job={} waits for space without end. {}", id, fit);
  job.awaits_larger_disks = true;
}

std::string PromiseChecker::describe_fit(const JobHistory& job) const {
  const uint64_t disk_limit_bytes =
      std::min(find_largest_disk(job, job.graph.get_topological_order()), find_protecting_disk(job));
  const DiskDemand demand(job.graph);
  uint64_t other_upload_bytes = 0, other_saved_bytes = 0;
  const uint64_t peak_factor = demand.get_peak_factor();
  for (const JobHistory& other : jobs_ | std::views::values) {
    if (&other == &job || !other.is_live()) continue;
    other_saved_bytes += count_saved_bytes(other);
    other_upload_bytes += DiskDemand(other.graph).get_upload_bytes();
  }

  std::vector<bool> is_stored = find_saved_objects(job);
  const std::vector<bool> is_remaining = find_remaining_tasks(job, is_stored);
  const uint64_t remaining_bytes =
      demand.compute_peak_bytes(is_remaining, is_stored) + other_saved_bytes + count_kept_bytes(job);
  const uint64_t whole_bytes = demand.compute_peak_bytes() + other_upload_bytes + sum_over_live_jobs(count_kept_bytes);
  // A takeover adopts the outputs of rerun=never even if they lie ahead of the order.
  const bool has_left_order = replicas_.count_affected_workers() > 0 || job.has_adopted_never_task;
  const uint64_t peak_bytes = has_left_order ? remaining_bytes : std::min(remaining_bytes, whole_bytes);
  if (peak_factor * peak_bytes > disk_limit_bytes) return "";
  return fmt::format("{} times its {} peak_bytes={} fits disk_limit_bytes={}", peak_factor,
                     peak_bytes == remaining_bytes ? "remaining" : "whole", peak_bytes, disk_limit_bytes);
}

}  // namespace handoff::simulation
