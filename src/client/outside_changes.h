// Compares what a task gets outside its fingerprint with what an earlier job gave it: the workers' variables,
// HANDOFF_TASK_INDEX and the letter case of its columns. The plan of a resume, a takeover and an attach all decide by
// it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// What the scheduler has recorded about a job that is held or live. The manifest may lack it.
struct HeldJob {
  JobId id = 0;
  std::string token;
  EnvironmentDigests environment;  // Of the workers that have run its tasks.
};

// A task has the changes of its ancestors. It also has those of the outputs that its job was supplied with by earlier
// jobs, if it descends from them.
class OutsideChanges {
 public:
  // `graph`, `manifest` and `job` must outlive the object. Variables that `choices` ignores are left out.
  OutsideChanges(const JobGraph& graph, const Manifest& manifest, VariableChoices choices,
                 const std::optional<HeldJob>& job);

  // Sets the environment of the present workers, which is unknown at first.
  void set_environment(EnvironmentDigests environment);

  // In these, `token` is that of the job that ran `task`. find_cause describes a change that outdates the outputs
  // without a choice, or returns null.
  const std::string* find_cause(TaskIndex task, uint64_t token) const;
  const std::set<std::string>& list_changed_variables(TaskIndex task, uint64_t token) const;
  bool has_change(TaskIndex task, uint64_t token) const {
    return find_cause(task, token) != nullptr || !list_changed_variables(task, token).empty();
  }

 private:
  struct TaskChange {
    const std::string* cause = nullptr;
    bool has_moved_index = false;
    bool has_supplied_variables = false;
  };

  struct JobChanges {
    std::vector<TaskChange> tasks;  // Empty if no task has a change of its own.
    // By has_supplied_variables, and then by has_moved_index.
    std::set<std::string> variables[2][2];
  };

  const JobChanges& get_job_changes(uint64_t token) const;
  TaskChange& edit_change(TaskIndex task, JobChanges* changes) const;
  const std::string* intern_cause(std::string text) const { return &*causes_.insert(std::move(text)).first; }
  void add_spelling_changes(uint64_t revision, JobChanges* changes) const;
  void add_unchecked_patterns(uint64_t token, JobChanges* changes) const;
  void add_supplied_changes(uint64_t token, JobChanges* changes) const;
  void inherit_changes(JobChanges* changes) const;

  const JobGraph& graph_;
  const Manifest& manifest_;
  const VariableChoices choices_;
  const HeldJob* const job_;
  std::vector<TaskIndex> moved_tasks_;  // Those that have had another index at some submit, unless that is ignored.
  EnvironmentDigests environment_;
  mutable std::set<std::string> causes_;
  mutable std::map<uint64_t, JobChanges> changes_by_token_;
  mutable absl::flat_hash_map<uint64_t, TaskIndex> tasks_by_fingerprint_;
};

}  // namespace handoff
