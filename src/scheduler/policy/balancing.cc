#include "scheduler/policy/balancing.h"

#include "scheduler/policy/queues.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

// The loads leave out the inputs that many tasks read, so the target must have those.
bool can_move(const PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& target) {
  const auto is_counted = [&](ObjectIndex input) {
    return job.job.graph->get_consumers(input).size() <= PlannedLoads::kMaxConsumerCount ||
           target.replicas.contains(job.job.get_key(input));
  };
  return job.tasks[task].steal_count + job.tasks[task].balance_count < 2 &&
         job.job.tasks[task].failed_worker == kNone && target.can_fit(job.job.get_demand(task)) &&
         get_spare_bytes(state, target) > job.model.estimate_output_bytes(task) &&
         std::ranges::all_of(job.job.get_inputs(task), is_counted);
}

}  // namespace

void Balancer::handle_tick() {
  const TimeUs now = state_.core.get_time();
  if (!loads_) {
    // While there is other work to claim, the workers even out their loads that way.
    if (!state_.sharing_jobs.empty() || !state_.deferring_jobs.empty() || state_.requested_bytes == 0 ||
        now < next_pass_at_)
      return;
    loads_ = std::make_unique<PlannedLoads>(state_);
    workers_.clear();
    started_at_ = now;
  }
  if (!loads_->count_tasks(state_.make_budget(WorkBudget::kBalancing))) return;
  if (workers_.empty()) rank_workers();
  for (const WorkBudget budget = state_.make_budget(WorkBudget::kBalancing); next_worker_ < workers_.size();) {
    if (budget.is_spent()) return;
    if (!offer_last_task(workers_[next_worker_])) ++next_worker_;
  }
  loads_.reset();
  next_pass_at_ = now + std::max(to_microseconds(std::max(mean_seconds_ / 64, 0.25)), now - started_at_);
}

void Balancer::rank_workers() {
  next_worker_ = 0;
  mean_seconds_ = 0;
  for (const WorkerIndex worker : state_.core.get_live_workers()) {
    if (!state_.workers[worker].is_usable) continue;
    workers_.push_back(worker);
    mean_seconds_ += loads_->get_seconds(worker) / state_.usable_worker_count;
  }
  std::ranges::stable_sort(workers_, std::greater(), [&](WorkerIndex worker) { return loads_->get_seconds(worker); });
}

bool Balancer::offer_last_task(WorkerIndex worker) {
  constexpr size_t kTargetCount = 3;
  constexpr double kMinImbalance = 1.05;
  constexpr double kMinTransferFactor = 1.1;  // Stealing relieves a worker that is limited by its CPUs.
  if (loads_->get_seconds(worker) <
      std::max(kMinImbalance * mean_seconds_, kMinTransferFactor * loads_->get_compute_seconds(worker)))
    return false;
  const std::optional<Key> key = loads_->pop_task(worker);
  if (!key) return false;
  JobState* job = state_.find_job(get_job_id(*key));
  const TaskIndex task = get_index(*key);
  state_.commands.count_lookups(1);
  if (job == nullptr || job->job.get_row(task).state != TaskState::kPending || state_.get_home(*job, task) != worker)
    return true;
  // Its peers have some of the inputs.
  absl::btree_set<WorkerIndex> candidates(state_.workers[worker].recent_peers.begin(),
                                          state_.workers[worker].recent_peers.end());
  candidates.insert(workers_[workers_.size() - 1 - state_.draw_index(1 + workers_.size() / 4)]);
  absl::erase_if(candidates, [&](WorkerIndex target) {
    return target == kNone || target == worker || !state_.workers[target].is_usable;
  });
  std::vector<WorkerIndex> targets(candidates.begin(), candidates.end());
  std::ranges::stable_sort(targets, {}, [&](WorkerIndex target) { return loads_->get_seconds(target); });
  for (const WorkerIndex target : targets | std::views::take(kTargetCount)) {
    if (!can_move(state_, *job, task, state_.core.get_worker(target)) || !loads_->try_move(*job, task, target))
      continue;
    ++job->tasks[task].balance_count;
    move_task(state_, *job, task, target);
    break;
  }
  return true;
}

}  // namespace handoff::policy
