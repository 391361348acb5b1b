#include "scheduler/policy/home_recovery.h"

#include "scheduler/policy/locality.h"
#include "scheduler/policy/part_count.h"
#include "scheduler/policy/preloads.h"
#include "scheduler/policy/queues.h"

namespace handoff::policy {
namespace {

constexpr size_t kTraversalCount = 3;
// Further holders or consumers of one object are not visited.
constexpr size_t kMaxNeighborCount = 8;

// Returns one reader's share of `object`. It is positive, so that an object of unknown size counts too.
double estimate_shared_bytes(const JobState& job, ObjectIndex object) {
  return (job.model.estimate_size(object) + 1) / std::max(job.job.objects[object].reference_count, 1U);
}

}  // namespace

bool HomeRecovery::continue_recovery(const WorkBudget& budget) {
  while (!budget.is_spent()) {
    if (step_count_ < kTraversalCount * tasks_.size()) {
      take_step();
      if (step_count_ == kTraversalCount * tasks_.size()) close_group();
    } else if (next_group_ < job_.job.plan->get_group_count()) {
      open_group(next_group_++);
    } else {
      return true;
    }
  }
  return false;
}

bool HomeRecovery::recover_group(uint32_t group) {
  open_group(group);
  while (step_count_ < kTraversalCount * tasks_.size()) take_step();
  return close_group();
}

void HomeRecovery::open_group(uint32_t group) {
  constexpr double kMaxPartFactor = 1.5;
  constexpr size_t kRowsPerLookup = 16;
  const Job& job = job_.job;
  const std::span<const TaskIndex> members = job.plan->get_group_tasks(group);
  state_.commands.count_lookups(1 + members.size() / kRowsPerLookup);
  tasks_.clear();
  cpu_seconds_.clear();
  step_count_ = 0;
  group_ = group;
  std::ranges::copy_if(members, std::back_inserter(tasks_),
                       [&](TaskIndex task) { return job.get_row(task).state == TaskState::kPending; });
  if (tasks_.size() == members.size()) {
    if (job_.accepts_claims) return tasks_.clear();
    // The group has not started, but its input files or the outputs of an earlier group may exist.
    for (const TaskIndex task : std::exchange(tasks_, {})) {
      if (job.tasks[task].missing_input_count == job.get_inputs(task).size()) continue;
      for (const ObjectIndex input : job.get_inputs(task) | std::views::take(kMaxNeighborCount)) {
        if (!job.plan->is_hot_object[input] && job.objects[input].present_count > 0)
          claim_for_holder(state_, job_, input);
      }
    }
  }
  if (tasks_.empty()) return;
  const int64_t held_bytes = state_.commands.predict_held_bytes(job.get_key(tasks_[0]));
  const PartCount need = count_parts(state_, job_, tasks_, held_bytes);
  double total_seconds = 0;
  double path_seconds = 0;  // The tasks of one path gain nothing from further workers.
  for (const TaskIndex task : tasks_) {
    total_seconds += job_.tasks[task].open_seconds;
    path_seconds = std::max(path_seconds, job_.model.get_bottom_level(task) * job.graph->get_settings(task).cpus);
  }
  max_cpu_seconds_ =
      kMaxPartFactor * std::max(path_seconds, total_seconds / std::max({1.0, need.worker_share, need.disk_count}));
}

// review_groups splits the group again only if it comes to need more parts than it has workers now.
bool HomeRecovery::close_group() {
  const auto worker_count =
      static_cast<uint32_t>(std::ranges::count_if(cpu_seconds_, [](const auto& entry) { return entry.second > 0; }));
  if (worker_count == 0) return false;
  job_.claimed_groups[group_] = {sum_output_bytes(job_, job_.job.plan->get_group_tasks(group_)),
                                 state_.usable_worker_count, worker_count};
  job_.has_new_work = true;
  return true;
}

void HomeRecovery::take_step() {
  // With less evidence, one finished task would draw its whole group to its worker.
  constexpr double kMinInputShare = 0.2;
  const size_t traversal = step_count_ / tasks_.size();
  const size_t index = step_count_++ % tasks_.size();
  const TaskIndex task = tasks_[traversal == 1 ? tasks_.size() - 1 - index : index];
  state_.commands.count_lookups(1);
  if (job_.job.get_row(task).state != TaskState::kPending || state_.get_home(job_, task) != kNone) return;
  const Shares shares = traversal == 1 ? sum_output_shares(task) : sum_input_shares(task);
  if (traversal == 0) {
    move_to_largest_share(task, shares, std::max(shares.known_bytes / 2, kMinInputShare * shares.total_bytes));
  } else if (traversal == 1) {
    move_to_largest_share(task, shares, shares.total_bytes / 2);
  } else if (2 * shares.known_bytes >= shares.total_bytes) {
    move_to_largest_share(task, shares, 0);
  }
}

HomeRecovery::Shares HomeRecovery::sum_input_shares(TaskIndex task) const {
  const Job& job = job_.job;
  Shares shares;
  state_.commands.count_lookups(job.get_inputs(task).size());
  preload_inputs(state_, job_, task, kNone);
  for (const ObjectIndex input : job.get_inputs(task)) {
    if (job.plan->is_hot_object[input]) continue;
    const double bytes = estimate_shared_bytes(job_, input);
    shares.total_bytes += bytes;
    std::span<const WorkerIndex> workers = job.objects[input].holders;
    const WorkerIndex producer_home = state_.get_home(job_, job.graph->get_producer(input));
    if (workers.empty() && producer_home != kNone) workers = std::span(&producer_home, 1);
    if (!workers.empty()) shares.known_bytes += bytes;
    for (const WorkerIndex worker : workers | std::views::take(kMaxNeighborCount)) shares.worker_bytes[worker] += bytes;
  }
  return shares;
}

HomeRecovery::Shares HomeRecovery::sum_output_shares(TaskIndex task) const {
  const Job& job = job_.job;
  Shares shares;
  state_.commands.count_lookups(job.graph->get_output_count(task));
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (job.plan->is_hot_object[output]) continue;
    const double bytes = estimate_shared_bytes(job_, output);
    for (const TaskIndex consumer : job.graph->get_consumers(output) | std::views::take(kMaxNeighborCount)) {
      if (!is_open(job.get_row(consumer).state)) continue;
      shares.total_bytes += bytes;
      if (const WorkerIndex home = state_.get_home(job_, consumer); home != kNone) shares.worker_bytes[home] += bytes;
    }
  }
  return shares;
}

void HomeRecovery::move_to_largest_share(TaskIndex task, const Shares& shares, double min_bytes) {
  // The lower load and then the lower index decide a tie, so that the hash order has no effect.
  std::optional<std::tuple<double, double, WorkerIndex>> best;
  for (const auto& [worker, bytes] : shares.worker_bytes) {
    if (bytes < min_bytes) continue;
    const std::tuple order(-bytes, cpu_seconds_[worker], worker);
    if ((!best || order < *best) && cpu_seconds_[worker] < max_cpu_seconds_ && state_.workers[worker].is_usable &&
        state_.core.get_worker(worker).can_fit(job_.job.get_demand(task)))
      best = order;
  }
  if (!best) return;
  cpu_seconds_[std::get<2>(*best)] += job_.tasks[task].open_seconds;
  move_task(state_, job_, task, std::get<2>(*best));
}

}  // namespace handoff::policy
