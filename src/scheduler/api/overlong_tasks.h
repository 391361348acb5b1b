// Finds the tasks that run longer than the workers of one pool last.
#pragma once

#include "scheduler/core/view.h"

namespace handoff {

// A successor joins early, and so can offer a task only a part of its lifetime. A task is overlong once time limits
// have ended three attempts that each had a large part of a lifetime, unless a worker that lasts longer can run it.
class OverlongTasks {
 public:
  struct Failure {
    Key task = 0;
    std::string cause;
  };

  // Returns the overlong tasks that are pending or assigned. `workers` are the live ones of the pool `pool_name`. An
  // attempt that starts and ends between two calls is not seen.
  std::vector<Failure> find_tasks(const CoreView& core, std::string_view pool_name,
                                  std::span<const WorkerEntry* const> workers);

 private:
  struct RunningAttempt {
    TimeUs started_at = 0;
    TimeUs lifetime_end = 0;  // Of its worker.
  };

  void update_lifetime(TimeUs now, std::span<const WorkerEntry* const> workers);
  void count_ends(const CoreView& core, std::span<const WorkerEntry* const> workers);
  bool has_longer_worker(const CoreView& core, const Demand& demand) const;

  TimeUs lifetime_us_ = 0;  // The longest remaining lifetime that a worker has had.
  absl::flat_hash_map<Key, RunningAttempt> attempts_;
  absl::btree_map<Key, uint32_t> end_counts_;  // Of attempts at a time limit, since the task's last commit.
};

}  // namespace handoff
