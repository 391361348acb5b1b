#include "scheduler/policy/parts.h"

#include "plan/partition.h"
#include "scheduler/policy/home_recovery.h"
#include "scheduler/policy/part_count.h"
#include "scheduler/policy/queues.h"

namespace handoff::policy {
namespace {

bool is_pending(const JobState& job, TaskIndex task) { return job.job.get_row(task).state == TaskState::kPending; }

// Returns the pending tasks of the task's part that have no home, by rank.
std::vector<TaskIndex> list_unclaimed_tasks(PolicyState& state, const JobState& job, TaskIndex task) {
  const uint32_t part = job.tasks[task].part;
  const std::span<const TaskIndex> members = job.get_part_tasks(task);
  state.commands.count_lookups(members.size());
  std::vector<TaskIndex> tasks;
  std::ranges::copy_if(members, std::back_inserter(tasks), [&](TaskIndex member) {
    return job.tasks[member].part == part && is_pending(job, member) && state.get_home(job, member) == kNone;
  });
  return tasks;
}

// Replaces the parts from `first_part` on with those of the partitioner. Each continues the part, and so the worker,
// with which it has the most in common.
void apply_partition(PolicyState& state, JobState& job, const PartitionRequest& request,
                     std::span<const uint32_t> new_parts, uint32_t first_part) {
  constexpr uint32_t kStartedTaskWeight = 8;
  const auto get_old_part = [&](size_t index) { return job.tasks[request.tasks[index]].part - first_part; };
  absl::btree_map<std::pair<uint32_t, uint32_t>, uint32_t> overlaps;
  size_t started_count = 0;
  for (size_t index = 0; index < new_parts.size(); ++index) {
    if (get_old_part(index) >= request.part_count) return;  // It was split again meanwhile.
    const bool has_started = !is_pending(job, request.tasks[index]);
    started_count += has_started ? 1 : 0;
    overlaps[{new_parts[index], get_old_part(index)}] += has_started ? kStartedTaskWeight : 1;
  }
  if (4 * started_count > new_parts.size()) return;
  std::vector<std::pair<std::pair<uint32_t, uint32_t>, uint32_t>> pairs(overlaps.begin(), overlaps.end());
  std::ranges::stable_sort(pairs, std::greater(), [](const auto& pair) { return pair.second; });
  std::vector<uint32_t> matches(request.part_count, kNone);
  absl::btree_set<uint32_t> unmatched_parts;
  for (uint32_t part = 0; part < request.part_count; ++part) unmatched_parts.insert(part);
  for (const auto& [parts, overlap] : pairs) {
    if (matches[parts.first] == kNone && unmatched_parts.erase(parts.second) > 0) matches[parts.first] = parts.second;
  }
  for (uint32_t& match : matches) {
    if (match == kNone) match = unmatched_parts.extract(unmatched_parts.begin()).value();
    job.parts[first_part + match].tasks.clear();
  }
  for (size_t index = 0; index < new_parts.size(); ++index) {
    const TaskIndex task = request.tasks[index];
    TaskPlacement& entry = job.tasks[task];
    entry.part = first_part + matches[new_parts[index]];
    Part& part = job.parts[entry.part];
    part.tasks.push_back(task);
    if (is_pending(job, task) && !entry.has_left_part && entry.home != part.worker)
      move_task(state, job, task, part.worker);
    entry.has_left_part = entry.home != part.worker;
  }
}

// Splits each depth of `tasks` in the serial order, which keeps related tasks adjacent. The partitioner then improves
// on that in the background, so no task waits for it.
void split_tasks(PolicyState& state, JobState& job, std::vector<TaskIndex> tasks, uint32_t part_count,
                 const PartCount& need) {
  // Applying a larger partition would stall the event loop, and the parts of so large a group have short boundaries.
  constexpr size_t kMaxPartitionedTaskCount = 50000;
  constexpr double kLooseImbalance = 0.4;
  const JobPlan& plan = *job.job.plan;
  absl::flat_hash_map<uint32_t, std::pair<uint32_t, uint32_t>> depths;  // The task count, and the next index.
  uint32_t width = 0;
  for (const TaskIndex task : tasks) width = std::max(width, ++depths[plan.task_depths[task]].first);
  part_count = std::min(part_count, width);
  const uint32_t first_part = job.parts.size();
  job.parts.resize(first_part + part_count,
                   {.peak_bytes = std::min(1.0, need.disk_count / part_count) * need.budget_bytes});
  for (uint32_t part = first_part; part + 1 < job.parts.size(); ++part)
    job.parts[part].has_next_part = need.disk_count > 1;
  job.claimed_groups[plan.task_groups[tasks[0]]].part_count += part_count - 1;
  for (const TaskIndex task : tasks) {
    auto& [count, index] = depths[plan.task_depths[task]];
    job.tasks[task].part = first_part + static_cast<uint32_t>((index++ + 0.5) * part_count / count);
    job.parts[job.tasks[task].part].tasks.push_back(task);
  }
  // With more parts than workers, the disks hold only some of them, so they must stay in the serial order.
  if (part_count == 1 || part_count > state.usable_worker_count || tasks.size() > kMaxPartitionedTaskCount) return;
  auto request = std::make_shared<PartitionRequest>(
      PartitionRequest{std::move(tasks), std::vector<ClassEstimate>(plan.class_count), part_count});
  // Workers that will claim further parts make up for uneven ones.
  if (2 * request->tasks.size() * state.usable_worker_count < size_t{part_count} * job.job.counts.open_task_count)
    request->imbalance = kLooseImbalance;
  for (const TaskIndex task : request->tasks) {
    request->estimates[plan.task_classes[task]] = {
        job.model.get_cpu_seconds(task),
        std::max(1.0, job.model.estimate_output_bytes(task) / std::max(job.job.graph->get_output_count(task), 1U))};
  }
  ++job.partition_count;
  auto parts = std::make_shared<std::vector<uint32_t>>();
  state.commands.run_in_background(
      {[=, graph = job.job.graph, plan = job.job.plan] { *parts = partition_tasks(*graph, *plan, *request); },
       [=, &state, id = job.job.get_id(), plan = job.job.plan] {
         state.background_results.emplace_back([=, &state] {
           // A new plan has replaced the job's parts, so `first_part` no longer indexes them.
           if (JobState* live_job = state.find_job(id); live_job != nullptr && live_job->job.plan == plan) {
             --live_job->partition_count;
             apply_partition(state, *live_job, *request, *parts, first_part);
           }
         });
       }});
}

// Whether a group of another job still needs workers. Taking turns would fill the disks with halves of groups.
bool has_other_open_group(const PolicyState& state, const JobState& job) {
  const JobState* other = state.find_job(get_job_id(state.last_claimed_part));
  const uint32_t next = get_index(state.last_claimed_part) + 1;
  if (other == nullptr || other == &job || other->negated_priority > job.negated_priority ||
      next >= other->parts.size())
    return false;
  const Part& part = other->parts[next];
  return part.worker == kNone && !part.tasks.empty() && other->tasks[part.tasks.front()].stage == Stage::kShared;
}

// Returns whether `plan` is obsolete, because the group has lost its homes or is half done.
bool review_group(PolicyState& state, JobState& job, uint32_t group, const GroupPlan& plan) {
  constexpr double kMinGrowth = 1.5;
  const std::span<const TaskIndex> members = job.job.plan->get_group_tasks(group);
  std::vector<TaskIndex> tasks;
  std::ranges::copy_if(members, std::back_inserter(tasks), [&](TaskIndex task) { return is_pending(job, task); });
  if (2 * tasks.size() <= members.size()) return true;
  // What a recovery of its homes has left is sized when it is claimed.
  if (std::ranges::any_of(
          tasks, [&](TaskIndex task) { return job.tasks[task].part == kNone && job.tasks[task].home == kNone; }))
    return false;
  const bool may_need_workers =
      state.usable_worker_count >= kMinGrowth * plan.worker_count || count_waves(state, job, members) > 1;
  if (!may_need_workers &&
      sum_output_bytes(job, members) <= (8 * tasks.size() > 7 * members.size() ? 1.1 : kMinGrowth) * plan.output_bytes)
    return false;
  // What the other claimed groups hold for a time is on the disks of their own workers.
  const TaskIndex last_task = job.job.plan->get_group_tasks(job.claimed_groups.rbegin()->first).back();
  const int64_t held_bytes = state.commands.predict_held_bytes(job.job.get_key(last_task));
  const auto [worker_share, disk_count, budget_bytes] = count_parts(state, job, members, held_bytes);
  const bool needs_workers = may_need_workers && worker_share >= kMinGrowth * plan.part_count;
  if (!needs_workers && disk_count <= plan.part_count) return false;
  for (const TaskIndex task : tasks) {
    job.tasks[task].part = kNone;
    job.tasks[task].has_left_part = false;
    if (job.tasks[task].home != kNone) move_task(state, job, task, kNone);
  }
  return !HomeRecovery(state, job).recover_group(group);
}

// Returns the last of the consecutive ranks from `task` on that belong to its group. Tasks behind a barrier come later.
uint32_t find_last_adjacent_rank(const Job& job, TaskIndex task) {
  const std::span<const TaskIndex> members = job.plan->get_group_tasks(job.plan->task_groups[task]);
  const auto get_rank = [&](TaskIndex member) { return job.get_rank(member); };
  const std::span later(std::ranges::lower_bound(members, get_rank(task), {}, get_rank), members.end());
  const auto is_adjacent = [&](const TaskIndex& member) {
    return get_rank(member) == get_rank(task) + (&member - later.data());
  };
  return get_rank(*std::prev(std::ranges::partition_point(later, is_adjacent)));
}

// Whether the zone of `worker` has about a worker for each part of the group.
bool can_zone_hold_group(const PolicyState& state, WorkerIndex worker, const GroupPlan& plan) {
  constexpr double kMinWorkersPerPart = 0.7;
  return state.zones.get_zone_size(worker) >= kMinWorkersPerPart * plan.part_count;
}

}  // namespace

std::optional<Priority> find_zone_head(PolicyState& state, const JobState& job, const TaskQueue& queue,
                                       WorkerIndex worker) {
  constexpr int kMaxGroupCount = 32;
  if (state.zones.get_zone_size(worker) == state.usable_worker_count) return *queue.begin();
  auto next = queue.begin();
  for (int count = 0; count < kMaxGroupCount && next != queue.end(); ++count) {
    state.commands.count_lookups(2);
    const TaskIndex task = job.model.get_task(*next);
    const uint32_t group = job.job.plan->task_groups[task];
    const auto plan = job.claimed_groups.find(group);
    if (plan == job.claimed_groups.end() || plan->second.zone_worker == kNone ||
        state.zones.get_zone(plan->second.zone_worker) == state.zones.get_zone(worker) ||
        !can_zone_hold_group(state, worker, plan->second))
      return *next;
    next = queue.upper_bound(std::max(*next, job.model.get_priority(task, find_last_adjacent_rank(job.job, task))));
  }
  return std::nullopt;
}

bool claim_part(PolicyState& state, JobState& job, TaskIndex task, const WorkerEntry& worker, double max_bytes) {
  const JobPlan& plan = *job.job.plan;
  const uint32_t group = plan.task_groups[task];
  if (plan.get_group_tasks(group).size() == 1) {
    if (job.model.estimate_output_bytes(task) > max_bytes) return false;
    move_task(state, job, task, worker.index);
    return true;
  }
  // What is left of a claimed part has lost its worker, and is sized anew.
  if (job.tasks[task].part == kNone || job.parts[job.tasks[task].part].worker != kNone) {
    std::vector<TaskIndex> tasks = list_unclaimed_tasks(state, job, task);
    if (!job.claimed_groups.contains(group)) {
      job.claimed_groups[group] = {sum_output_bytes(job, plan.get_group_tasks(group)), state.usable_worker_count};
    }
    const PartCount need = count_parts(state, job, tasks, state.commands.predict_held_bytes(job.job.get_key(tasks[0])));
    // The rounding is carried over, so that the shares add up to the workers.
    const double min_count = std::max(1.0, std::ceil(need.disk_count));
    double part_count = std::max(min_count, std::round(need.worker_share + job.part_count_remainder));
    job.part_count_remainder = std::clamp(job.part_count_remainder + need.worker_share - part_count, -0.49, 0.49);
    split_tasks(state, job, std::move(tasks), static_cast<uint32_t>(part_count), need);
  }
  Part& part = job.parts[job.tasks[task].part];
  if (part.peak_bytes > max_bytes) return false;
  if (part.has_next_part) {
    if (std::isfinite(max_bytes) && has_other_open_group(state, job)) return false;
    state.last_claimed_part = job.job.get_key(job.tasks[task].part);
  }
  part.worker = worker.index;
  if (const auto entry = job.claimed_groups.find(group); entry != job.claimed_groups.end() &&
                                                         entry->second.zone_worker == kNone &&
                                                         can_zone_hold_group(state, worker.index, entry->second))
    entry->second.zone_worker = worker.index;
  job.has_new_work = true;
  for (const TaskIndex member : list_unclaimed_tasks(state, job, task)) {
    if (worker.can_fit(job.job.get_demand(member))) move_task(state, job, member, worker.index);
  }
  return true;
}

bool is_small_group(PolicyState& state, JobState& job, TaskIndex task) {
  if (job.tasks[task].part != kNone) return false;
  const std::span<const TaskIndex> tasks = job.job.plan->get_group_tasks(job.job.plan->task_groups[task]);
  return tasks.size() == 1 || tasks.size() * state.usable_worker_count <= job.job.counts.open_task_count;
}

bool review_groups(PolicyState& state, JobState& job, int64_t row_count) {
  constexpr int64_t kRowsPerTask = 4;
  auto& groups = job.claimed_groups;
  const WorkBudget budget = state.make_budget(WorkBudget::kGroupReview);
  for (auto next = groups.lower_bound(job.next_reviewed_group); next != groups.end();) {
    job.next_reviewed_group = next->first;
    if (row_count <= 0 || budget.is_spent()) return false;
    row_count -= kRowsPerTask * std::ssize(job.job.plan->get_group_tasks(next->first));
    next = review_group(state, job, next->first, next->second) ? groups.erase(next) : std::next(next);
  }
  return true;
}

}  // namespace handoff::policy
