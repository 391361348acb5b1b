// Compares the environment that a resume has assumed, for lack of a worker, with that of the first workers.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Whether the live `job` has an expected environment that no worker has confirmed yet. It then needs a worker, even if
// it has no task to run.
bool awaits_environment(const Job& job);

// Returns one task of `job` for each TaskSettings of its commands, including the kept ones. Only a worker that fits one
// can confirm the environment: another one has made none of the results, and would make none.
std::vector<TaskIndex> list_representative_tasks(const Job& job);
bool can_fit_any_task(const WorkerEntry& worker, const Job& job, std::span<const TaskIndex> tasks);

// Nothing of it is journaled. The environment that a job has recorded shows that it was confirmed.
class ExpectedEnvironments {
 public:
  // To be called for each live job, after its submit and after a restart.
  void add_job(const Job& job);

  // Sets whether a worker that fits no task may confirm the job with `id`.
  void set_accepts_any_worker(JobId id, bool accepts_any_worker);

  // Confirms or fails the jobs if there is a worker. To be called in each turn, before the policy can assign a task.
  void check_jobs(State& state);

  // Returns those of `ids` that may end.
  absl::btree_set<JobId> remove_waiting_jobs(const State& state, absl::btree_set<JobId> ids) const;

 private:
  struct UncheckedJob {
    std::vector<TaskIndex> tasks;  // From list_representative_tasks.
    bool accepts_any_worker = false;
  };

  absl::btree_map<JobId, UncheckedJob> unchecked_jobs_;
};

}  // namespace handoff
