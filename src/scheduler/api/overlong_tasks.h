// Finds the tasks that run longer than the workers of one pool last.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "scheduler/core/view.h"

namespace handoff {

// A task is overlong once a time limit has ended it after nearly a whole allocation. A successor joins early and so
// cannot offer a whole allocation, which is why three ends after a large part of one count too.
class OverlongTasks {
 public:
  // `workers` are the pool's live ones. An attempt that starts and ends between two calls is not seen.
  void update_tasks(const CoreView& core, std::span<const WorkerEntry* const> workers);

  // Their jobs were live at the last update_tasks.
  const absl::btree_set<Key>& get_tasks() const { return tasks_; }
  // Names the overlong tasks of the live `job` and the cause. Empty if it has none.
  std::string describe_tasks(const CoreView& core, const Job& job) const;

 private:
  struct RunningAttempt {
    TimeUs started_at = 0;
    TimeUs lifetime_end = 0;  // Of its worker.
  };

  void update_lifetime(TimeUs now, std::span<const WorkerEntry* const> workers);
  bool is_lifetime_share(TimeUs duration_us, double share) const;

  TimeUs lifetime_us_ = 0;  // The longest remaining lifetime that a worker has had.
  // Those of the first update_tasks. They may have had little of their lifetime left.
  std::optional<absl::flat_hash_set<WorkerIndex>> initial_workers_;
  bool has_seen_join_ = false;
  absl::flat_hash_map<Key, RunningAttempt> attempts_;
  absl::flat_hash_map<Key, uint32_t> end_counts_;  // Of attempts at a time limit, since the task's last commit.
  absl::btree_set<Key> tasks_;
};

}  // namespace handoff
