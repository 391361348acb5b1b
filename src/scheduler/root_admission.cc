#include "scheduler/root_admission.h"

#include "scheduler/disk.h"

namespace handoff {
namespace {

// A group's consumers need space for their outputs and for copies of their inputs, as a share of its roots' peak.
constexpr double kConsumerShare = 0.25;
// Roots fill a disk only up to about this share; see try_assign_task.
constexpr double kRootDiskShare = 0.9;

uint32_t get_last_consumer_rank(const Job& job, TaskIndex task) {
  uint32_t rank = job.plan->task_ranks[task];
  for (const ObjectIndex output : job.get_outputs(task)) {
    for (const TaskIndex consumer : job.graph->get_consumers(output)) {
      rank = std::max(rank, job.plan->task_ranks[consumer]);
    }
  }
  return rank;
}

bool is_deferrable_root(const Job& job, TaskIndex task) {
  return job.tasks[task].is_root && job.admission.groups[job.plan->task_groups[task]].peak_count > 1;
}

uint32_t get_leading_group(const Job& job) {
  return job.admission.started_groups.empty() ? kNone : job.admission.started_groups.begin()->second;
}

// Returns the output size of one root, or nothing until one like it has committed or has a hint.
std::optional<double> estimate_root_bytes(const Job& job, const GroupRoots& roots) {
  if (estimate_run_seconds(job, roots.sample_task)) return estimate_output_bytes(job, {&roots.sample_task, 1});
  return estimate_disk_bytes(job, roots.sample_task);
}

// Returns the free space that the group needs to finish.
double estimate_needed_bytes(const GroupRoots& roots, double root_bytes) {
  return (std::min(roots.ready_count, roots.peak_count) + kConsumerShare * roots.peak_count) * root_bytes;
}

// Returns the first task of `group` in `queue`, or kNone.
TaskIndex find_group_task(const Job& job, uint32_t group, const RankQueue& queue) {
  const auto rank = queue.lower_bound(job.plan->task_ranks[job.plan->get_group_tasks(group).front()]);
  if (rank == queue.end()) return kNone;
  const TaskIndex task = job.plan->task_order[*rank];
  return job.plan->task_groups[task] == group ? task : kNone;
}

// Whether `group` has work that is planned for `worker` or for no worker yet.
bool may_use_worker(const Job& job, uint32_t group, WorkerIndex worker) {
  const JobPlacement& placement = job.placement;
  const auto unclaimed = placement.unclaimed_parts.lower_bound({group, 0});
  if (unclaimed != placement.unclaimed_parts.end() && unclaimed->first == group) return true;
  const auto has_task = [&](const RankQueue& queue) { return find_group_task(job, group, queue) != kNone; };
  return has_task(placement.shared_queue) || (worker < placement.worker_queues.size() &&
                                              std::ranges::any_of(placement.worker_queues[worker].lanes, has_task));
}

// Visits few workers unless the disks are nearly full.
bool has_space_for_roots(const State& state, double bytes) {
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    const uint64_t limit_bytes = worker.get_capacity_share(kRootDiskShare);
    const uint64_t used_bytes = estimate_used_bytes(state, worker);
    if (worker.accepts_work()) bytes -= static_cast<double>(limit_bytes - std::min(limit_bytes, used_bytes));
    return bytes <= 0;
  });
}

// Whether `job` and other jobs together have a root of unknown size for each CPU of `worker`. Their outputs stay until
// their groups have a turn. Dispatch applies the same limit to a single job.
bool has_max_unestimated_roots(const State& state, const Job& job, const WorkerEntry& worker) {
  uint32_t slot_count = 0;
  bool has_other_job = false;
  for (const Key key : worker.unestimated_attempts) {
    const Job& owner = state.get_job(key);
    if (!is_deferrable_root(owner, get_index(key))) continue;
    slot_count += worker.attempts.at(key).slot_count;
    has_other_job |= &owner != &job;
  }
  return has_other_job && slot_count >= worker.cpus;
}

}  // namespace

void derive_group_roots(Job& job) {
  job.admission.groups.resize(job.plan->get_group_count());
  for (uint32_t group = 0; group < job.admission.groups.size(); ++group) {
    GroupRoots& roots = job.admission.groups[group];
    MinHeap<uint32_t> release_ranks;
    for (const TaskIndex task : job.plan->get_group_tasks(group)) {
      if (!job.tasks[task].is_root || job.is_upload(task)) continue;
      while (!release_ranks.empty() && release_ranks.top() < job.plan->task_ranks[task]) release_ranks.pop();
      release_ranks.push(get_last_consumer_rank(job, task));
      roots.peak_count = std::max<uint32_t>(roots.peak_count, release_ranks.size());
      roots.sample_task = task;
      roots.is_started |= job.ledger.tasks[task].attempt_count > 0;
    }
  }
}

void count_ready_task(Job& job, TaskIndex task, int sign) {
  const uint32_t group = job.plan->task_groups[task];
  GroupRoots& roots = job.admission.groups[group];
  // With one root at a time, a group cannot be stuck halfway.
  if (roots.peak_count <= 1) return;
  const bool is_root = job.tasks[task].is_root;
  job.admission.started_groups.erase({roots.ready_count, group});
  (is_root ? roots.ready_count : roots.ready_consumer_count) += sign;
  roots.is_started |= !is_root || job.ledger.tasks[task].state == TaskState::kAssigned;
  if (roots.is_started && roots.ready_count + roots.ready_consumer_count > 0) {
    job.admission.started_groups.emplace(roots.ready_count, group);
  }
}

bool must_defer_root(const State& state, const Job& job, TaskIndex task, WorkerIndex worker) {
  if (!is_deferrable_root(job, task)) return false;
  if (worker != kNone && !estimate_disk_bytes(job, task) &&
      has_max_unestimated_roots(state, job, state.get_worker(worker))) {
    return true;
  }
  const GroupRoots& own = job.admission.groups[job.plan->task_groups[task]];
  const std::optional<double> own_root_bytes = estimate_root_bytes(job, own);
  // Such a root was admitted with its part. Within its job, it yields only to a group that may need the same disk.
  // The admission of parts does not cover reruns, which need the space of their groups for a second time.
  const bool is_planned_here = worker != kNone && job.tasks[task].queue == worker && job.counts.rerun_count == 0;
  double reserved_bytes = 0;
  for (const Job* other : state.live_jobs) {
    const uint32_t group = get_leading_group(*other);
    if (group == kNone) continue;
    const GroupRoots& leader = other->admission.groups[group];
    const std::optional<double> root_bytes = estimate_root_bytes(*other, leader);
    if (!root_bytes) continue;
    const double needed_bytes = estimate_needed_bytes(leader, *root_bytes);
    const double task_bytes = own_root_bytes.value_or(*root_bytes);
    if (needed_bytes < estimate_needed_bytes(own, task_bytes) &&
        (other != &job || !is_planned_here || may_use_worker(job, group, worker))) {
      reserved_bytes = std::max(reserved_bytes, needed_bytes + task_bytes);
    }
  }
  return reserved_bytes > 0 && !has_space_for_roots(state, reserved_bytes);
}

TaskIndex find_leading_task(const State& state, const Job& job, const RankQueue& queue, WorkerIndex worker) {
  const uint32_t group = get_leading_group(job);
  if (group == kNone) return kNone;
  const TaskIndex task = find_group_task(job, group, queue);
  return task != kNone && !must_defer_root(state, job, task, worker) ? task : kNone;
}

uint32_t find_leading_part(const Job& job) {
  const uint32_t group = get_leading_group(job);
  const auto& unclaimed = job.placement.unclaimed_parts;
  for (auto entry = unclaimed.lower_bound({group, 0}); entry != unclaimed.end() && entry->first == group; ++entry) {
    if (job.placement.parts[entry->second].has_ready_task) return entry->second;
  }
  return kNone;
}

}  // namespace handoff
