// Gives a second copy to the objects whose loss would cost more than the copy does.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

class Replicator {
 public:
  // `state` must outlive the replicator.
  explicit Replicator(PolicyState& state) : state_(state) {}

  void handle_commit(JobState& job, TaskIndex task);
  // Requests the copies that have become due.
  void handle_tick();
  // Returns the home of a pending consumer that has no copy of the object, or kNone.
  WorkerIndex find_consumer_home(const JobState& job, ObjectIndex object) const;

 private:
  // Returns false if it should be tried again later.
  bool request_copy(Key key);

  PolicyState& state_;
  std::vector<std::pair<double, Key>> hazard_heap_;  // With the cumulative hazard at which the copy is due.
  size_t pruned_size_ = 0;
  absl::btree_set<std::pair<TimeUs, Key>> timed_copies_;
};

}  // namespace handoff::policy
