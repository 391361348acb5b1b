#include "scheduler/groups.h"

#include <absl/functional/function_ref.h>

#include <cmath>

#include "scheduler/locality.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"
#include "scheduler/splitting.h"

namespace handoff {
namespace {

// Share of a worker's disk that one part may need at its peak.
constexpr double kPartDiskShare = 0.8;
// A worker whose disk is fuller than this claims only a part whose whole peak fits, even if the group has started.
constexpr double kClaimDiskShare = 0.45;
// Other workers get this long to claim a part before a worker takes a second one of the same group.
constexpr TimeUs kSecondClaimDelayUs = 100 * kMillisecond;

struct ClusterSize {
  uint32_t worker_count = 0;
  uint32_t cpu_count = 0;
  uint64_t part_budget_bytes = 0;
};

// Leaves room for the reservations of a few tasks, which exceed their average size.
uint64_t get_part_budget(const Job& job, const WorkerEntry& worker) {
  const uint64_t reserve_bytes = std::min(2 * job.estimates.overall.max_disk_bytes, worker.capacity_bytes / 2);
  return std::min(worker.get_capacity_share(kPartDiskShare), worker.capacity_bytes - reserve_bytes);
}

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

double estimate_output_bytes(const Job& job, std::span<const TaskIndex> tasks) {
  double bytes = 0;
  for (const TaskIndex task : tasks) bytes += estimate_object_bytes(job, task) * job.graph->get_output_count(task);
  return bytes;
}

auto list_recent_parts(Job& job, const WorkerEntry& worker) {
  constexpr int kRecentPartCount = 8;
  return job.placement.worker_parts[worker.index] | std::views::reverse | std::views::take(kRecentPartCount);
}

bool has_part_in_group(Job& job, const WorkerEntry& worker, uint32_t group) {
  return std::ranges::any_of(list_recent_parts(job, worker),
                             [&](uint32_t part) { return job.placement.parts[part].group == group; });
}

size_t count_open_tasks(const Job& job, const Part& part) {
  return std::ranges::count_if(part.tasks, [&](TaskIndex task) { return is_open(job.ledger.tasks[task].state); });
}

// Takes the parts that satisfy `predicate` from `worker`, and queues its ready tasks anew.
void release_parts(State& state, Job& job, const WorkerEntry& worker, absl::FunctionRef<bool(const Part&)> predicate) {
  JobPlacement& placement = job.placement;
  std::erase_if(placement.worker_parts[worker.index], [&](uint32_t index) {
    Part& part = placement.parts[index];
    if (!predicate(part)) return false;
    part.worker = kNone;
    part.has_ready_task = false;
    for (const TaskIndex task : part.tasks) job.tasks[task].is_displaced = true;
    if (count_open_tasks(job, part) > 0) placement.unclaimed_parts.emplace(part.group, index);
    return true;
  });
  for (const RankQueue& lane : get_ready_queue(job, worker.index).lanes) requeue_tasks(state, job, lane);
  state.has_new_shared_work = true;
}

// A part whose inputs already lie on one worker, as after a restart, goes to that worker.
void offer_part(State& state, Job& job, uint32_t index) {
  Part& part = job.placement.parts[index];
  const InputLocality best = find_best_locality(state, job, part.tasks);
  if (best.worker != kNone) {
    for (const TaskIndex task : part.tasks) job.tasks[task].is_displaced = true;
    WorkerEntry& worker = state.get_worker(best.worker);
    const bool is_mostly_stored = 4 * static_cast<double>(best.local_bytes) > estimate_output_bytes(job, part.tasks);
    const bool is_idle = worker.attempts.empty() && get_ready_queue(job, worker.index).size() == 0;
    const bool is_started = std::ranges::any_of(job.plan->get_group_tasks(part.group), [&](TaskIndex task) {
      return job.ledger.tasks[task].has_committed() && !job.is_upload(task);
    });
    if (((is_started && is_mostly_stored) || is_idle) && !has_part_in_group(job, worker, part.group)) {
      return claim_part(state, job, index, worker);
    }
  }
  part.has_ready_task = std::ranges::any_of(part.tasks, [&](TaskIndex task) { return job.tasks[task].is_ready; });
  job.placement.unclaimed_parts.emplace(part.group, index);
  state.has_new_shared_work = true;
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
  placement.part_credit +=
      static_cast<double>(request.tasks.size()) * cluster.worker_count / placement.planned_task_count;
  request.min_part_count =
      std::clamp<uint32_t>(std::lround(std::max(placement.part_credit, 1.0)), 1, cluster.worker_count);
  placement.part_credit = std::clamp(placement.part_credit - request.min_part_count, -0.49, 0.49);

  // Towards the end of the job, parts get smaller so that the workers finish together.
  constexpr double kTailFactor = 1.6;
  const bool is_tail = 3 * job.counts.open_task_count < 2 * placement.planned_task_count;
  const double remaining_share = static_cast<double>(request.tasks.size()) / job.counts.open_task_count;
  const auto balanced_count =
      static_cast<uint32_t>(std::min(1.0, remaining_share * (is_tail ? kTailFactor : 1)) * cluster.worker_count);

  const auto output_bytes = static_cast<uint64_t>(estimate_output_bytes(job, request.tasks));
  const bool is_sure_to_fit = output_bytes <= request.min_part_count * cluster.part_budget_bytes;
  if (cluster.worker_count == 1 || (std::max(request.min_part_count, balanced_count) == 1 && is_sure_to_fit)) {
    const Partition whole = {std::vector<uint32_t>(request.tasks.size()), {output_bytes}};
    return install_partition(state, job, group, request.tasks, whole);
  }
  // If the disks decide the number of parts, the first group shows it before further groups are opened.
  const uint32_t last_count = placement.last_part_count == 0 ? cluster.worker_count : placement.last_part_count;
  const uint32_t expected_count = std::max(request.min_part_count, is_sure_to_fit ? 1 : last_count);
  request.estimates = get_class_estimates(job);
  start_partitioning(state, job, group,
                     {std::move(request), balanced_count, static_cast<double>(cluster.cpu_count) / cluster.worker_count,
                      state.link_bytes_per_second},
                     expected_count);
}

// Returns the peak of the part whose roots `worker` is still running, or 0.
uint64_t get_growing_peak_bytes(Job& job, const WorkerEntry& worker) {
  const RankQueue& roots = get_ready_queue(job, worker.index).get_lane(Lane::kRoot);
  const uint32_t part = roots.empty() ? kNone : job.tasks[job.plan->task_order[*roots.begin()]].part;
  return part == kNone ? 0 : job.placement.parts[part].peak_bytes;
}

bool has_room_for_part(const State& state, const Job& job, const Part& part, const WorkerEntry& worker) {
  uint64_t expected_bytes = worker.used_bytes;
  for (Job* other : state.live_jobs) expected_bytes = std::max(expected_bytes, get_growing_peak_bytes(*other, worker));
  const uint64_t peak_bytes = std::min(part.peak_bytes, get_part_budget(job, worker));
  // The disks of the group's other workers stay full until this part has run.
  return expected_bytes + peak_bytes <= worker.capacity_bytes ||
         (job.placement.group_states[part.group] == GroupState::kClaimed &&
          expected_bytes <= worker.get_capacity_share(kClaimDiskShare));
}

bool may_claim(const State& state, Job& job, const Part& part, const WorkerEntry& worker) {
  if ((!part.has_ready_task && worker.has_idle_claim) || !has_room_for_part(state, job, part, worker)) return false;
  return (part.has_ready_task && state.now - part.created_at >= kSecondClaimDelayUs) ||
         !has_part_in_group(job, worker, part.group);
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

bool claim_next_part(State& state, Job& job, WorkerEntry& worker, uint32_t group_limit) {
  constexpr int kMaxCandidateCount = 64;
  uint32_t best = kNone;
  int candidate_count = 0;
  for (const auto& [group, index] : job.placement.unclaimed_parts) {
    const Part& part = job.placement.parts[index];
    if (group >= group_limit || ++candidate_count > kMaxCandidateCount) break;
    // Groups start in order, so the oldest one never waits for disk space that a later one has taken.
    if (part.has_ready_task) group_limit = group + 1;
    if (!may_claim(state, job, part, worker)) continue;
    if (best == kNone || part.has_ready_task) best = index;
    if (part.has_ready_task) break;
  }
  if (best == kNone) return false;
  worker.has_idle_claim = !job.placement.parts[best].has_ready_task;
  claim_part(state, job, best, worker);
  return true;
}

void claim_part(State& state, Job& job, uint32_t index, WorkerEntry& worker) {
  Part& part = job.placement.parts[index];
  job.placement.unclaimed_parts.erase({part.group, index});
  job.placement.worker_parts[worker.index].push_back(index);
  job.placement.group_states[part.group] = GroupState::kClaimed;
  part.worker = worker.index;
  record_part(state, job, index, false);
  worker.transfers.early_budget_bytes =
      worker.capacity_bytes - std::min(worker.capacity_bytes, worker.used_bytes + part.peak_bytes);
  for (const TaskIndex task : part.tasks) {
    const Task& entry = job.tasks[task];
    if (entry.is_ready && entry.queue == kNone) queue_task(state, job, task);
    if (entry.missing_input_count == job.graph->get_inputs(task).size()) continue;
    for (const ObjectIndex input : job.graph->get_inputs(task)) {
      if (job.objects[input].is_available) queue_early_transfer(state, job, input, task);
    }
  }
}

void restore_parts(State& state, Job& job) {
  JobPlacement& placement = job.placement;
  for (const pb::PartRecord& record : job.ledger.parts) {
    const uint32_t group = job.plan->task_groups[record.tasks(0)];
    Part& part = placement.parts.emplace_back(Part{.tasks = {record.tasks().begin(), record.tasks().end()},
                                                   .group = group,
                                                   .peak_bytes = record.peak_bytes(),
                                                   .created_at = state.now});
    for (const TaskIndex task : part.tasks) job.tasks[task].part = record.index();
    const bool was_claimed = record.worker() != 0;
    GroupState& group_state = placement.group_states[group];
    group_state = std::max(group_state, was_claimed ? GroupState::kClaimed : GroupState::kOpen);
    if (was_claimed && state.get_worker(record.worker() - 1).record.is_live()) {
      part.worker = record.worker() - 1;
      placement.worker_parts[part.worker].push_back(record.index());
    } else if (std::ranges::any_of(part.tasks, [&](TaskIndex task) { return is_open(job.ledger.tasks[task].state); })) {
      placement.unclaimed_parts.emplace(group, record.index());
    }
  }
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

void admit_worker(State& state, WorkerEntry& worker) {
  state.request_dispatch(worker);
  state.request_transfers(worker);
  for (Job* job : state.live_jobs) requeue_tasks(state, *job, job->placement.unfit_queue);
}

void evacuate_worker(State& state, WorkerEntry& worker) {
  state.starving_workers.erase(worker.index);
  worker.disk_blocked_at = 0;
  for (Job* job : state.live_jobs) release_parts(state, *job, worker, [](const Part&) { return true; });
}

void release_unstarted_parts(State& state, WorkerEntry& worker) {
  for (Job* job : state.live_jobs) {
    release_parts(state, *job, worker,
                  [&](const Part& part) { return 4 * count_open_tasks(*job, part) >= 3 * part.tasks.size(); });
  }
}

void share_blocked_root(State& state, const WorkerEntry& worker) {
  constexpr double kMinBlockedRuns = 2;
  if (!worker.attempts.empty() ||
      to_seconds(state.now - worker.disk_blocked_at) < kMinBlockedRuns * worker.mean_run_seconds.value_or(0)) {
    return;
  }
  for (Job* job : state.live_jobs) {
    const RankQueue& roots = get_ready_queue(*job, worker.index).get_lane(Lane::kRoot);
    if (roots.empty()) continue;
    const TaskIndex task = job->plan->task_order[*roots.begin()];
    const auto is_older_and_open = [&](uint32_t index) {
      const Part& part = job->placement.parts[index];
      return part.group < job->plan->task_groups[task] && count_open_tasks(*job, part) > 0;
    };
    if (std::ranges::none_of(list_recent_parts(*job, worker), is_older_and_open))
      move_task(state, *job, task, kSharedQueue);
  }
}

}  // namespace handoff
