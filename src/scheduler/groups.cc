#include "scheduler/groups.h"

#include <cmath>

#include "scheduler/parts.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"
#include "scheduler/splitting.h"

namespace handoff {
namespace {

struct ClusterSize {
  uint32_t worker_count = 0;
  uint32_t cpu_count = 0;
  uint64_t part_budget_bytes = 0;
};

ClusterSize measure_cluster(const State& state, const Job& job) {
  ClusterSize size;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!worker.accepts_work() || state.is_straggler(worker)) continue;
    ++size.worker_count;
    size.cpu_count += worker.cpus;
    size.part_budget_bytes += get_part_budget(job, worker);
  }
  size.part_budget_bytes /= std::max(size.worker_count, 1U);
  return size;
}

void install_partition(State& state, Job& job, uint32_t group, std::span<const TaskIndex> tasks,
                       const Partition& partition) {
  JobPlacement& placement = job.placement;
  const uint32_t first_part = placement.parts.size();
  for (const uint64_t peak_bytes : partition.part_peak_bytes) {
    placement.parts.push_back({.group = group, .peak_bytes = peak_bytes, .created_at = state.now});
  }
  for (size_t index = 0; index < tasks.size(); ++index) {
    job.tasks[tasks[index]].part = first_part + partition.task_parts[index];
    placement.parts[job.tasks[tasks[index]].part].tasks.push_back(tasks[index]);
  }
  placement.group_states[group] = GroupState::kOpen;
  for (uint32_t part = first_part; part < placement.parts.size(); ++part) {
    record_part(state, job, part, true);
    offer_part(state, job, part);
  }
  // Tasks that were reopened during the planning have no part.
  for (const TaskIndex task : job.plan->get_group_tasks(group)) {
    const Task& entry = job.tasks[task];
    if (entry.is_ready && entry.part == kNone && entry.queue == kNone) queue_task(state, job, task);
  }
}

void start_partitioning(State& state, Job& job, uint32_t group, SplitRequest request, uint32_t expected_count) {
  job.placement.planning_part_count += expected_count;
  job.placement.group_states[group] = GroupState::kPlanning;
  auto partition = std::make_shared<Partition>();
  auto tasks = request.partition.tasks;
  auto run = [partition, request = std::move(request), graph = job.graph, plan = job.plan] {
    *partition = split_group(*graph, *plan, request);
  };
  auto complete = [&state, partition, tasks = std::move(tasks), group, expected_count, id = job.get_id(),
                   generation = job.placement.generation] {
    Job* job = state.find_live_job(id);
    if (job == nullptr || job->placement.generation != generation) return;
    job->placement.planning_part_count -= expected_count;
    job->placement.last_part_count = partition->part_peak_bytes.size();
    install_partition(state, *job, group, tasks, *partition);
  };
  state.outbox.get_effects().background_work.push_back({std::move(run), std::move(complete)});
}

void open_group(State& state, Job& job, uint32_t group, const ClusterSize& cluster) {
  JobPlacement& placement = job.placement;
  PartitionRequest request = {.max_part_count = cluster.worker_count, .max_part_bytes = cluster.part_budget_bytes};
  std::ranges::copy_if(job.plan->get_group_tasks(group), std::back_inserter(request.tasks),
                       [&](TaskIndex task) { return job.ledger.tasks[task].state <= TaskState::kAssigned; });
  if (request.tasks.empty()) {
    placement.group_states[group] = GroupState::kClosed;
    return;
  }
  if (placement.planned_worker_count == 0) {
    placement.planned_worker_count = cluster.worker_count;
    placement.planned_task_count = job.counts.open_task_count;
    placement.planned_object_bytes = job.estimates.overall.get_object_bytes();
  }
  // Each group gets its share of the workers, with the rounding carried over so that the shares add up.
  placement.part_count_remainder +=
      static_cast<double>(request.tasks.size()) * cluster.worker_count / placement.planned_task_count;
  request.min_part_count =
      std::clamp<uint32_t>(std::lround(std::max(placement.part_count_remainder, 1.0)), 1, cluster.worker_count);
  placement.part_count_remainder = std::clamp(placement.part_count_remainder - request.min_part_count, -0.49, 0.49);

  // Towards the end of the job, parts get smaller so that the workers finish together.
  constexpr double kTailFactor = 1.6;
  const bool is_tail = 3 * job.counts.open_task_count < 2 * placement.planned_task_count;
  const double remaining_share = static_cast<double>(request.tasks.size()) / job.counts.open_task_count;
  const auto balanced_count =
      static_cast<uint32_t>(std::min(1.0, remaining_share * (is_tail ? kTailFactor : 1)) * cluster.worker_count);

  const auto output_bytes = static_cast<uint64_t>(estimate_output_bytes(job, request.tasks));
  const bool fits_without_deletes = output_bytes <= request.min_part_count * cluster.part_budget_bytes;
  if (cluster.worker_count == 1 || (std::max(request.min_part_count, balanced_count) == 1 && fits_without_deletes)) {
    const Partition whole = {std::vector<uint32_t>(request.tasks.size()), {output_bytes}};
    return install_partition(state, job, group, request.tasks, whole);
  }
  // If the disks decide the number of parts, the first group shows it before further groups are opened.
  const uint32_t last_count = placement.last_part_count == 0 ? cluster.worker_count : placement.last_part_count;
  const uint32_t expected_count = std::max(request.min_part_count, fits_without_deletes ? 1 : last_count);
  request.estimates = get_class_estimates(job);
  start_partitioning(state, job, group,
                     {std::move(request), balanced_count, static_cast<double>(cluster.cpu_count) / cluster.worker_count,
                      state.link_bytes_per_second},
                     expected_count);
}

bool is_plan_outdated(const State& state, Job& job) {
  JobPlacement& placement = job.placement;
  if (placement.planned_worker_count == 0) return false;
  const double object_bytes = job.estimates.overall.get_object_bytes();
  const bool have_objects_grown = object_bytes > 2 * placement.planned_object_bytes;
  const bool has_cluster_grown = 2 * state.live_workers.size() >= 3 * placement.planned_worker_count &&
                                 !state.starving_workers.empty() && placement.queued_groups.empty();
  if (!have_objects_grown && !has_cluster_grown) return false;
  const ClusterSize cluster = measure_cluster(state, job);
  if (has_cluster_grown && 2 * cluster.worker_count >= 3 * placement.planned_worker_count) return true;
  if (!have_objects_grown || cluster.worker_count <= 1) return false;
  // One sample is too noisy to decide the number of parts, and waiting for more is harmless while they take little
  // space.
  constexpr uint32_t kMinSampleCount = 12;
  constexpr double kSmallOutputShare = 0.05;
  const auto budget_bytes = static_cast<double>(cluster.part_budget_bytes);
  const TaskSamples& samples = job.estimates.overall;
  if (samples.task_count < std::min(kMinSampleCount, cluster.cpu_count) &&
      static_cast<double>(samples.max_disk_bytes) * cluster.cpu_count / cluster.worker_count <
          kSmallOutputShare * budget_bytes) {
    return false;
  }
  placement.planned_object_bytes = object_bytes;
  return std::ranges::any_of(placement.parts, [&](const Part& part) {
    return !part.tasks.empty() && is_open(job.ledger.tasks[part.tasks.back()].state) &&
           estimate_output_bytes(job, part.tasks) > budget_bytes;
  });
}

}  // namespace

bool open_groups(State& state, Job& job) {
  constexpr int kMaxGroupsPerCall = 256;
  JobPlacement& placement = job.placement;
  const auto needs_parts = [&] {
    return !placement.queued_groups.empty() && placement.unclaimed_parts.size() + placement.planning_part_count <
                                                   std::max<size_t>(1, state.starving_workers.size());
  };
  if (!needs_parts()) return false;
  const ClusterSize cluster = measure_cluster(state, job);
  if (cluster.worker_count == 0) return false;
  for (int count = 0; count < kMaxGroupsPerCall && needs_parts(); ++count) {
    open_group(state, job, placement.queued_groups.extract(placement.queued_groups.begin()).value(), cluster);
  }
  return true;
}

void replan_if_outdated(State& state, Job& job) {
  if (!is_plan_outdated(state, job)) return;
  job.placement = {.group_states = std::vector<GroupState>(job.plan->get_group_count()),
                   .generation = job.placement.generation + 1};
  for (const TaskIndex task : job.plan->task_order) {
    Task& entry = job.tasks[task];
    entry.part = entry.preferred_worker = kNone;
    if (!entry.is_ready || entry.queue == kThrottledQueue) continue;
    entry.queue = kNone;
    queue_task(state, job, task);
  }
}

}  // namespace handoff
