// Derives the homes of pending tasks from where their data is, which claims ignore. Homes are not journaled, so a job
// has none after a restart, a failover or a takeover. A group also loses them when it must be split again.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Each group that has started is traversed three times:
//
// 1. In the serial order, a task goes to the worker that has, or will write, most of its inputs with a known location.
// 2. In the reverse order, a task goes to the worker that will read most of its outputs.
// 3. In the serial order, a task with inputs on many workers goes to the one that has the largest share.
//
// No worker gets much more than one part of a group. The remaining tasks are claimed as usual.
class HomeRecovery {
 public:
  // Both arguments must outlive the object.
  HomeRecovery(PolicyState& state, JobState& job) : state_(state), job_(job) {}

  // Returns whether all groups are done. Otherwise `budget` is spent.
  bool continue_recovery(const WorkBudget& budget);
  // Returns whether a task of `group` got a home. Its entry in JobState::claimed_groups is then up to date.
  bool recover_group(uint32_t group);

 private:
  // The bytes that a task would exchange with each worker.
  struct Shares {
    absl::flat_hash_map<WorkerIndex, double> worker_bytes;
    double known_bytes = 0;  // Those whose other end is on some worker.
    double total_bytes = 0;
  };

  void open_group(uint32_t group);
  bool close_group();
  void take_step();
  Shares sum_input_shares(TaskIndex task) const;
  Shares sum_output_shares(TaskIndex task) const;
  // Moves `task` to the worker with the largest share that can take it, if that share is at least `min_bytes`.
  void move_to_largest_share(TaskIndex task, const Shares& shares, double min_bytes);

  PolicyState& state_;
  JobState& job_;
  uint32_t next_group_ = 0;
  uint32_t group_ = 0;
  std::vector<TaskIndex> tasks_;  // The pending ones of the current group, by rank.
  size_t step_count_ = 0;         // Of the three traversals of `tasks_`.
  double max_cpu_seconds_ = 0;    // Of `tasks_` on one worker.
  absl::flat_hash_map<WorkerIndex, double> cpu_seconds_;
};

}  // namespace handoff::policy
