// Compares the environment that a resume has assumed, for lack of a worker, with that of the first workers.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Whether the live `job` has an expected environment that no worker has confirmed yet. It then needs a worker, even if
// it has no task to run.
bool awaits_environment(const Job& job);

// Nothing of it is journaled. The environment that a job has recorded shows that it was confirmed.
class ExpectedEnvironments {
 public:
  // To be called for each live job, after its submit and after a restart.
  void add_job(const Job& job);

  // Confirms or fails the jobs if there is a worker. To be called in each turn, before the policy can assign a task.
  void check_jobs(State& state);

  // Returns those of `ids` that may end.
  absl::btree_set<JobId> remove_waiting_jobs(const State& state, absl::btree_set<JobId> ids) const;

 private:
  absl::btree_set<JobId> unchecked_jobs_;
};

}  // namespace handoff
