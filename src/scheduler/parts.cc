#include "scheduler/parts.h"

#include <absl/functional/function_ref.h>

#include "scheduler/locality.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"

namespace handoff {
namespace {

// Share of a worker's disk that one part may need at its peak.
constexpr double kPartDiskShare = 0.8;
// A worker whose disk is fuller than this claims only a part whose whole peak fits, even if the group has started.
constexpr double kClaimDiskShare = 0.45;
// Other workers get this long to claim a part before a worker takes a second one of the same group.
constexpr TimeUs kSecondClaimDelayUs = 100 * kMillisecond;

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

// Returns the peak of the part whose roots `worker` is still running, or 0.
uint64_t get_growing_peak_bytes(Job& job, const WorkerEntry& worker) {
  const RankQueue& roots = get_ready_queue(job, worker.index).get_lane(Lane::kRoot);
  const uint32_t part = roots.empty() ? kNone : job.tasks[job.plan->task_order[*roots.begin()]].part;
  return part == kNone ? 0 : job.placement.parts[part].peak_bytes;
}

bool has_space_for_part(const State& state, const Job& job, const Part& part, const WorkerEntry& worker) {
  uint64_t expected_bytes = worker.used_bytes;
  for (Job* other : state.live_jobs) expected_bytes = std::max(expected_bytes, get_growing_peak_bytes(*other, worker));
  const uint64_t peak_bytes = std::min(part.peak_bytes, get_part_budget(job, worker));
  // The disks of the group's other workers stay full until this part has run.
  return expected_bytes + peak_bytes <= worker.capacity_bytes ||
         (job.placement.group_states[part.group] == GroupState::kClaimed &&
          expected_bytes <= worker.get_capacity_share(kClaimDiskShare));
}

bool may_claim(const State& state, Job& job, const Part& part, const WorkerEntry& worker) {
  if ((!part.has_ready_task && worker.has_idle_claim) || !has_space_for_part(state, job, part, worker)) return false;
  return (part.has_ready_task && state.now - part.created_at >= kSecondClaimDelayUs) ||
         !has_part_in_group(job, worker, part.group);
}

// A group keeps its disks full until all of its parts have run. So a large part does not start a group while `worker`
// could complete a started group of another job.
bool yields_to_started_group(const State& state, const Job& job, const Part& part, const WorkerEntry& worker) {
  constexpr double kLargePartDiskShare = 0.25;
  const auto is_started = [](const Job& owner, uint32_t group) {
    return owner.placement.group_states[group] == GroupState::kClaimed;
  };
  if (part.peak_bytes < worker.get_capacity_share(kLargePartDiskShare) || is_started(job, part.group)) return false;
  return std::ranges::any_of(state.live_jobs, [&](Job* other) {
    const JobPlacement& placement = other->placement;
    if (other == &job || placement.unclaimed_parts.empty()) return false;
    const auto [group, index] = *placement.unclaimed_parts.begin();
    return other->graph->get_priority() >= job.graph->get_priority() && is_started(*other, group) &&
           may_claim(state, *other, placement.parts[index], worker);
  });
}

}  // namespace

uint64_t get_part_budget(const Job& job, const WorkerEntry& worker) {
  const uint64_t reserve_bytes = std::min(2 * job.estimates.overall.max_disk_bytes, worker.capacity_bytes / 2);
  return std::min(worker.get_capacity_share(kPartDiskShare), worker.capacity_bytes - reserve_bytes);
}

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
  if (best == kNone || yields_to_started_group(state, job, job.placement.parts[best], worker)) return false;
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
    } else if (count_open_tasks(job, part) > 0) {
      placement.unclaimed_parts.emplace(group, record.index());
    }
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
