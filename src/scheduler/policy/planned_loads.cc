#include "scheduler/policy/planned_loads.h"

namespace handoff::policy {

PlannedLoads::PlannedLoads(PolicyState& state) : state_(state), uncounted_job_ids_(list_sorted_keys(state.jobs)) {}

bool PlannedLoads::count_tasks(const WorkBudget& budget) {
  for (; !uncounted_job_ids_.empty(); uncounted_job_ids_.pop_back(), next_rank_ = 0, is_counted_object_.clear()) {
    const JobState* job = state_.find_job(uncounted_job_ids_.back());
    if (job == nullptr) continue;
    is_counted_object_.resize(job->job.objects.size());
    for (next_rank_ = std::max(next_rank_, job->job.booking.front_rank); next_rank_ < job->tasks.size(); ++next_rank_) {
      if (budget.is_spent()) return false;
      const TaskIndex task = job->job.plan->task_order[next_rank_];
      const TaskState task_state = job->job.get_row(task).state;
      state_.commands.count_lookups(next_rank_ % 8 == 0 ? 1 : 0);
      if (task_state > TaskState::kAssigned || get_home(*job, task) == kNone) continue;
      workers_[get_home(*job, task)].load.slot_seconds += job->model.get_cpu_seconds(task);
      if (task_state == TaskState::kAssigned) continue;
      workers_[get_home(*job, task)].tasks.push_back(job->job.get_key(task));
      for (const ObjectIndex input : job->job.get_inputs(task)) {
        if (is_counted_object_[input]) continue;
        is_counted_object_[input] = true;
        count_object(*job, input, 1);
      }
    }
  }
  return true;
}

std::optional<Key> PlannedLoads::pop_task(WorkerIndex worker) {
  std::vector<Key>& tasks = workers_[worker].tasks;
  if (tasks.empty()) return std::nullopt;
  const Key task = tasks.back();
  tasks.pop_back();
  return task;
}

bool PlannedLoads::try_move(const JobState& job, TaskIndex task, WorkerIndex target) {
  constexpr double kPower = 4;
  constexpr double kMinGainFactor = 1.3;
  previous_loads_.clear();
  count_task(job, task, -1);
  moved_task_ = {task, target};
  count_task(job, task, 1);
  moved_task_ = {kNone, kNone};
  double gain = 0;
  double loss = 0;
  for (const auto& [worker, load] : previous_loads_) {
    const double change = std::pow(get_seconds(worker), kPower) - std::pow(estimate_seconds(worker, load), kPower);
    (change < 0 ? gain : loss) += std::abs(change);
  }
  if (gain > kMinGainFactor * loss) return true;
  for (const auto& [worker, load] : previous_loads_) workers_[worker].load = load;
  return false;
}

WorkerIndex PlannedLoads::get_home(const JobState& job, TaskIndex task) const {
  return task == moved_task_.first ? moved_task_.second : state_.get_home(job, task);
}

double PlannedLoads::estimate_seconds(WorkerIndex worker, const Load& load) const {
  return state_.cluster.estimate_busy_seconds(state_.core.get_worker(worker), load);
}

Load& PlannedLoads::change_load(WorkerIndex worker) {
  Load& load = workers_[worker].load;
  if (uncounted_job_ids_.empty()) previous_loads_.try_emplace(worker, load);
  return load;
}

// Counts one transfer to each home that lacks the object.
void PlannedLoads::count_object(const JobState& job, ObjectIndex object, int sign) {
  const std::span<const TaskIndex> consumers = job.job.graph->get_consumers(object);
  const auto& holders = job.job.objects[object].holders;
  const WorkerIndex source =
      job.job.can_prefetch(object) ? holders.front() : get_home(job, job.job.graph->get_producer(object));
  if (consumers.size() > kMaxConsumerCount || source == kNone) return;
  state_.commands.count_lookups(consumers.size());
  absl::InlinedVector<WorkerIndex, kMaxConsumerCount> served(holders.begin(), holders.end());
  for (const TaskIndex consumer : consumers) {
    const WorkerIndex home = job.job.get_row(consumer).state == TaskState::kPending ? get_home(job, consumer) : kNone;
    if (home == kNone || home == source || std::ranges::count(served, home) > 0) continue;
    served.push_back(home);
    const double bytes = sign * job.model.estimate_size(object);
    change_load(home).incoming_bytes += bytes;
    change_load(source).outgoing_bytes += bytes;
  }
}

void PlannedLoads::count_task(const JobState& job, TaskIndex task, int sign) {
  change_load(get_home(job, task)).slot_seconds += sign * job.model.get_cpu_seconds(task);
  for (const ObjectIndex input : job.job.get_inputs(task)) count_object(job, input, sign);
  for (const ObjectIndex output : job.job.get_outputs(task)) count_object(job, output, sign);
}

}  // namespace handoff::policy
