// Fails tasks for a cause that was found outside the core.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// The requests are not journaled, so a restart forgets those of attempts that are still being killed.
class AbortedTasks {
 public:
  void add_task(Key task, std::string cause) { causes_[task] = std::move(cause); }

  // Fails the pending tasks without a retry, and revokes the attempts of the assigned ones, which a later call fails.
  // Forgets the others. To be called in each turn, before the policy can assign a task.
  void fail_tasks(State& state);

 private:
  absl::btree_map<Key, std::string> causes_;
};

}  // namespace handoff
