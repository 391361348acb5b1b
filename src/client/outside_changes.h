// Compares the workers' variables and the external files with those that a job ran a task with. The plan of a resume,
// a takeover and an attach all decide by it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/external_changes.h"
#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// What the scheduler has recorded about a job that is held or live. The manifest may lack it.
struct HeldJob {
  JobId id = 0;
  std::string token;
  EnvironmentDigests environment;  // Of the workers that have run its tasks.
  std::vector<pb::ExternalFile> external_files;
  bool is_running = false;
};

// A task also has the changes of the outputs that its job was supplied with by earlier jobs, if it descends from them.
class OutsideChanges {
 public:
  // `graph`, `manifest` and `job` must outlive the object. Changes that `choices` ignores are left out.
  OutsideChanges(const JobGraph& graph, const Manifest& manifest, std::filesystem::path results_directory,
                 VariableChoices choices, const std::optional<HeldJob>& job);

  // Sets the environment of the present workers, which is unknown at first.
  void set_environment(EnvironmentDigests environment);

  // In these, `token` is that of the job that ran `task`. Null means that no file has changed.
  const ExternalChange* find_file_change(TaskIndex task, uint64_t token) const;
  const std::set<std::string>& list_changed_variables(TaskIndex task, uint64_t token) const;
  bool has_change(TaskIndex task, uint64_t token) const {
    return find_file_change(task, token) != nullptr || !list_changed_variables(task, token).empty();
  }

 private:
  struct SuppliedChange {
    const ExternalChange* file = nullptr;
    bool has_variables = false;
  };

  struct JobChanges {
    const ExternalChanges* spellings = nullptr;
    std::optional<ExternalChanges> returned_files;  // Those that were missing at the job's submit.
    std::set<std::string> own_variables;
    std::set<std::string> all_variables;   // Also those of the supplied outputs.
    std::vector<SuppliedChange> supplied;  // By task. Empty if no supplied output has a change.
  };

  const JobChanges& get_job_changes(uint64_t token) const;
  void add_supplied_changes(const std::vector<SuppliedTask>& supplied_tasks, JobChanges* changes) const;

  const JobGraph& graph_;
  const Manifest& manifest_;
  const std::filesystem::path results_directory_;
  const VariableChoices choices_;
  const HeldJob* const job_;
  const uint64_t job_token_;
  const ExternalChanges manifest_changes_;
  const ExternalChanges job_changes_;
  const std::vector<pb::ExternalFile> spellings_;
  EnvironmentDigests environment_;
  mutable std::map<std::map<std::string, ExternalRevision>, ExternalChanges> spelling_changes_;  // By their revisions.
  mutable std::map<uint64_t, JobChanges> changes_by_token_;
  mutable absl::flat_hash_map<uint64_t, TaskIndex> tasks_by_fingerprint_;
};

}  // namespace handoff
