#include "scheduler/policy/balancing.h"

#include <absl/container/flat_hash_set.h>

#include "scheduler/policy/queues.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

constexpr size_t kMaxConsumerCount = 16;

// The load of each worker if every open task runs at its home.
class PlannedLoads {
 public:
  PlannedLoads(PolicyState& state, const JobState& job)
      : state_(state), job_(job), loads_(state.workers.size()), tasks_(state.workers.size()) {
    absl::flat_hash_set<ObjectIndex> inputs;
    for (const TaskIndex task : job.job.plan->task_order | std::views::drop(job.job.booking.front_rank)) {
      const WorkerIndex home = job.job.get_row(task).state <= TaskState::kAssigned ? get_home(task) : kNone;
      if (home == kNone) continue;
      loads_[home].slot_seconds += job.model.get_cpu_seconds(task);
      if (job.job.get_row(task).state == TaskState::kAssigned) continue;
      tasks_[home].push_back(task);
      for (const ObjectIndex input : job.job.get_inputs(task)) {
        if (inputs.insert(input).second) count_object(input, 1);
      }
    }
  }

  // The pending ones, by rank, as they were at the start.
  std::span<const TaskIndex> get_tasks(WorkerIndex worker) const { return tasks_[worker]; }
  double get_seconds(WorkerIndex worker) const { return estimate_seconds(worker, loads_[worker]); }
  double get_compute_seconds(WorkerIndex worker) const {
    return estimate_seconds(worker, {loads_[worker].slot_seconds});
  }

  // Counts `task` on `target` if that lowers the sum of a high power of the workers' times. That sum is dominated by
  // the last workers, and yet rises with any added byte.
  bool try_move(TaskIndex task, WorkerIndex target) {
    constexpr double kPower = 4;
    constexpr double kMinGainFactor = 1.3;
    previous_loads_.clear();
    count_task(task, -1);
    moved_task_ = {task, target};
    count_task(task, 1);
    moved_task_ = {kNone, kNone};
    double gain = 0;
    double loss = 0;
    for (const auto& [worker, load] : previous_loads_) {
      const double change = std::pow(get_seconds(worker), kPower) - std::pow(estimate_seconds(worker, load), kPower);
      (change < 0 ? gain : loss) += std::abs(change);
    }
    if (gain > kMinGainFactor * loss) return true;
    for (const auto& [worker, load] : previous_loads_) loads_[worker] = load;
    return false;
  }

 private:
  WorkerIndex get_home(TaskIndex task) const {
    return task == moved_task_.first ? moved_task_.second : state_.get_home(job_, task);
  }

  double estimate_seconds(WorkerIndex worker, const Load& load) const {
    return state_.cluster.estimate_busy_seconds(state_.core.get_worker(worker), load);
  }

  Load& change_load(WorkerIndex worker) {
    previous_loads_.try_emplace(worker, loads_[worker]);
    return loads_[worker];
  }

  // Counts one transfer to each home that lacks the object.
  void count_object(ObjectIndex object, int sign) {
    const Job& job = job_.job;
    const std::span<const TaskIndex> consumers = job.graph->get_consumers(object);
    const auto& holders = job.objects[object].holders;
    const WorkerIndex source =
        job.objects[object].is_available ? holders.front() : get_home(job.graph->get_producer(object));
    if (consumers.size() > kMaxConsumerCount || source == kNone) return;
    state_.commands.count_lookups(consumers.size());
    absl::InlinedVector<WorkerIndex, kMaxConsumerCount> served(holders.begin(), holders.end());
    for (const TaskIndex consumer : consumers) {
      const WorkerIndex home = job.get_row(consumer).state == TaskState::kPending ? get_home(consumer) : kNone;
      if (home == kNone || home == source || std::ranges::count(served, home) > 0) continue;
      served.push_back(home);
      change_load(home).incoming_bytes += sign * job_.model.estimate_size(object);
      change_load(source).outgoing_bytes += sign * job_.model.estimate_size(object);
    }
  }

  void count_task(TaskIndex task, int sign) {
    change_load(get_home(task)).slot_seconds += sign * job_.model.get_cpu_seconds(task);
    for (const ObjectIndex input : job_.job.get_inputs(task)) count_object(input, sign);
    for (const ObjectIndex output : job_.job.get_outputs(task)) count_object(output, sign);
  }

  PolicyState& state_;
  const JobState& job_;
  std::vector<Load> loads_;
  std::vector<std::vector<TaskIndex>> tasks_;
  absl::btree_map<WorkerIndex, Load> previous_loads_;
  std::pair<TaskIndex, WorkerIndex> moved_task_ = {kNone, kNone};
};

// The loads leave out the inputs that many tasks read, so the target must have those.
bool can_move(const PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& target) {
  const auto is_counted = [&](ObjectIndex input) {
    return job.job.graph->get_consumers(input).size() <= kMaxConsumerCount ||
           target.replicas.contains(job.job.get_key(input));
  };
  return job.tasks[task].steal_count + job.tasks[task].balance_count < 2 &&
         job.job.tasks[task].failed_worker == kNone && target.can_fit(job.job.get_demand(task)) &&
         get_spare_bytes(state, target) > job.model.estimate_output_bytes(task) &&
         std::ranges::all_of(job.job.get_inputs(task), is_counted);
}

}  // namespace

double balance_homes(PolicyState& state, JobState& job) {
  constexpr size_t kTargetCount = 3;
  constexpr double kMinImbalance = 1.05;
  constexpr double kMinTransferFactor = 1.1;  // Stealing relieves a worker that is limited by its CPUs.
  PlannedLoads loads(state, job);
  const WorkBudget budget = state.make_budget(WorkBudget::kBalancing);
  std::vector<WorkerIndex> workers;
  double mean_seconds = 0;
  for (const WorkerIndex worker : state.core.get_live_workers()) {
    if (!state.workers[worker].is_usable) continue;
    workers.push_back(worker);
    mean_seconds += loads.get_seconds(worker) / state.usable_worker_count;
  }
  const auto get_seconds = [&](WorkerIndex worker) { return loads.get_seconds(worker); };
  std::ranges::stable_sort(workers, std::greater(), get_seconds);
  for (const WorkerIndex worker : workers) {
    for (const TaskIndex task : loads.get_tasks(worker) | std::views::reverse) {
      if (budget.is_spent() || get_seconds(worker) < std::max(kMinImbalance * mean_seconds,
                                                              kMinTransferFactor * loads.get_compute_seconds(worker)))
        break;
      // Its peers have some of the inputs.
      absl::btree_set<WorkerIndex> candidates(state.workers[worker].recent_peers.begin(),
                                              state.workers[worker].recent_peers.end());
      candidates.insert(workers[workers.size() - 1 - state.draw_index(1 + workers.size() / 4)]);
      absl::erase_if(candidates, [&](WorkerIndex target) {
        return target == kNone || target == worker || !state.workers[target].is_usable;
      });
      std::vector<WorkerIndex> targets(candidates.begin(), candidates.end());
      std::ranges::stable_sort(targets, {}, get_seconds);
      for (const WorkerIndex target : targets | std::views::take(kTargetCount)) {
        if (!can_move(state, job, task, state.core.get_worker(target)) || !loads.try_move(task, target)) continue;
        ++job.tasks[task].balance_count;
        move_task(state, job, task, target);
        break;
      }
    }
  }
  return get_seconds(workers.front());
}

}  // namespace handoff::policy
