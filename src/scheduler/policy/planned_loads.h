// The load of each worker if every open task runs at its home.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

class PlannedLoads {
 public:
  // The loads leave out the objects with more consumers.
  static constexpr size_t kMaxConsumerCount = 16;

  // `state` must outlive the loads.
  explicit PlannedLoads(PolicyState& state);

  // Counts further tasks. Returns whether all are counted, which the other functions require.
  bool count_tasks(const WorkBudget& budget);
  // Removes and returns the last task that was pending on `worker` when it was counted.
  std::optional<Key> pop_task(WorkerIndex worker);
  double get_seconds(WorkerIndex worker) { return estimate_seconds(worker, workers_[worker].load); }
  double get_compute_seconds(WorkerIndex worker) {
    return estimate_seconds(worker, {workers_[worker].load.slot_seconds});
  }
  // Counts `task` on `target` if that lowers the sum of a high power of the workers' times. That sum is dominated by
  // the last workers, and yet rises with any added byte.
  bool try_move(const JobState& job, TaskIndex task, WorkerIndex target);

 private:
  struct WorkerPlan {
    Load load;
    std::vector<Key> tasks;
  };

  WorkerIndex get_home(const JobState& job, TaskIndex task) const;
  double estimate_seconds(WorkerIndex worker, const Load& load) const;
  Load& change_load(WorkerIndex worker);
  void count_object(const JobState& job, ObjectIndex object, int sign);
  void count_task(const JobState& job, TaskIndex task, int sign);

  PolicyState& state_;
  absl::flat_hash_map<WorkerIndex, WorkerPlan> workers_;
  std::vector<Key> uncounted_job_ids_;
  uint32_t next_rank_ = 0;  // In the last of those jobs, as is the next.
  std::vector<bool> is_counted_object_;
  absl::btree_map<WorkerIndex, Load> previous_loads_;
  std::pair<TaskIndex, WorkerIndex> moved_task_ = {kNone, kNone};
};

}  // namespace handoff::policy
