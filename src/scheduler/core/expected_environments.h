// Compares the environment of the results that a resume keeps with that of the first workers that fit their tasks.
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

// Nothing of it is journaled. The environment that a job has recorded, or an attempt, shows that it was confirmed.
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
    std::vector<TaskIndex> tasks;                 // From list_representative_tasks.
    std::vector<TaskIndex> kept_tasks = {};       // Those of `tasks` that are kept, and that no worker has fit yet.
    std::vector<TaskIndex> unstarted_tasks = {};  // Those of `tasks` whose steps had yet to run at add_job.
    std::string recorded_environment;             // At add_job. Its workers have been accepted before a restart.
    bool accepts_any_worker = false;
    bool has_started_command = false;  // At add_job. It was confirmed before a restart, unless it has a record.
  };

  // Confirms or fails `job` if a worker fits any of its tasks.
  static void confirm_job(State& state, Job& job, UncheckedJob& unchecked);
  // Fails `job` if the first workers that fit a kept task have an unexpected value, and a remaining task needs them.
  static void check_kept_tasks(State& state, Job& job, UncheckedJob& unchecked);

  absl::btree_map<JobId, UncheckedJob> unchecked_jobs_;
};

}  // namespace handoff
