// Decides which tasks of a job --resume runs, and why.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "client/manifest.h"
#include "client/outside_changes.h"
#include "client/result_inventory.h"
#include "job/job_graph.h"

namespace handoff {

struct ResumeOptions {
  std::optional<HeldJob> held_job;  // To be taken over.
  EnvironmentDigests environment;   // Of the present workers. If it is unknown, that of the latest results is assumed.
  VariableChoices choices;          // They override those of the manifest.
  VariableChoices entry_choices;    // For resolve_fingerprints.
  bool explains_tasks = false;
  bool verifies_results = true;       // Otherwise every result is assumed to have its recorded bytes.
  bool reads_all_results = false;     // Also those whose versions the manifest knows.
  bool inspects_all_results = false;  // Also those that no selected task descends from.
  bool reruns_checks = false;         // Even those that have succeeded.
};

bool is_log(const JobGraph& graph, ObjectIndex object);

// Returns the revision of the last change of `input` if it is a log, and 0 otherwise. A log is expected to change if
// its task `will_run`, even with rerun=equivalent.
uint64_t get_log_revision(const JobGraph& graph, const Manifest& manifest, ObjectIndex input, bool will_run);

// Returns the digest that a rerun of `task` must have to fit the results that descend from it, 0 if the task is not
// known to be deterministic, and nothing if its outputs may differ without affecting those results. The digest
// does not cover logs.
std::optional<uint64_t> find_required_digest(const JobGraph& graph, const Manifest& manifest, TaskIndex task);

// A result is current if the manifest has its producer's fingerprint and its bytes match the manifest, and a check
// (JobGraph::get_checks) if the manifest records its success. Each task either runs or has all the outputs that are
// read supplied from one earlier attempt, so no consumer mixes two attempts of a producer. A task that runs again must
// reproduce the outputs that current results and checks descend from; if a task with its command has failed to before,
// those are outdated. So is everything that was made despite one of the OutsideChanges.
class ResumePlan {
 public:
  // `inventory` has the results of `graph`, and gets any error. `graph`, `manifest` and `options` must outlive the
  // plan. `is_selected` is empty or as in CompiledJob; the results of the other tasks are used where they are current,
  // and never required.
  ResumePlan(const JobGraph& graph, const Manifest& manifest, ResultInventory& inventory, const ResumeOptions& options,
             std::vector<bool> is_selected = {});

  // By task: whether it need not run. False for [files] entries.
  const std::vector<bool>& get_kept_tasks() const { return is_task_kept_; }
  bool is_kept(ObjectIndex object) const {
    return is_task_kept_[graph_.get_producer(object)] && results_[object].state == State::kCurrent;
  }
  // Includes those that are not kept, because their producer runs for another output. Omits the absent ones.
  uint64_t count_current_results() const;
  // Whether the result `object` is requested, or read by a task that runs.
  bool is_required(ObjectIndex object) const {
    return is_selected_[graph_.get_producer(object)] || find_remaining_consumer(object);
  }
  // Whether the result has the recorded bytes and fingerprint, even if its producer runs or an ancestor may change.
  bool is_intact(ObjectIndex object) const {
    return results_[object].state == State::kCurrent || results_[object].state == State::kChangedAncestor;
  }
  // Requires is_intact(object).
  ObjectContent get_content(ObjectIndex object) const;
  // Returns a task that runs and reads `object`, if there is one.
  std::optional<TaskIndex> find_remaining_consumer(ObjectIndex object) const;
  // Returns for each task the digest that it must reproduce, or 0 unless it runs and the graph has one or something
  // current descends from it.
  std::vector<uint64_t> list_expected_digests() const;
  // Returns why `task`, which is not kept, runs.
  std::string explain_task(TaskIndex task) const;
  // Returns the tasks that must not be adopted from the held job, because something outside their fingerprints has
  // changed.
  const std::vector<TaskIndex>& get_outdated_held_tasks() const { return outdated_held_tasks_; }
  // Those of the options and of the manifest.
  const VariableChoices& get_choices() const { return choices_; }
  // The inherited variables whose changes alone have outdated a result or a check. They may lack a choice.
  const std::set<std::string>& get_changed_variables() const { return changed_variables_; }
  // The results of OutsideChanges::find_cause that have outdated a result or a check.
  const std::set<std::string>& get_outside_causes() const { return outside_causes_; }
  // The tasks that the job is supplied with only because a change is ignored, or with an absent output.
  const std::vector<SuppliedTask>& get_supplied_tasks() const { return supplied_tasks_; }
  // Returns how many tasks that run have each of the changes of list_definition_changes.
  std::map<std::string, uint64_t> count_definition_changes() const;
  // What has replaced an unknown ResumeOptions::environment, if anything.
  const EnvironmentDigests& get_assumed_environment() const {
    return manifest_.get_environment(assumed_token_).digests;
  }

 private:
  enum class State : uint8_t {
    kNone,
    kCurrent,
    kMissing,
    kUnrecorded,
    kPartial,
    kOtherFingerprint,
    kOtherEnvironment,
    kOutsideCause,
    kModified,
    kChangedAncestor
  };

  struct Result {
    const ResultRecord* record = nullptr;
    int64_t modified_at_ns = 0;
    State state = State::kNone;
  };

  void find_records(const ResultInventory& inventory, bool inspects_all_results);
  // Calls function(task, token, its state) for each result and check in `state`, with the token of the job that made
  // it.
  void for_each_record(State state, absl::FunctionRef<void(TaskIndex, uint64_t, State&)> function);
  void find_outside_causes();
  // Returns whether it has outdated anything.
  bool compare_environments(const EnvironmentDigests& environment);
  void collect_outside_changes();
  void select_kept_tasks();
  void compare_held_job(const HeldJob& held_job);
  void find_supplied_tasks(const ResumeOptions& options);
  void verify_results(ResultInventory& inventory, bool reads_all);
  // Returns nothing for a task whose outputs may differ between runs without affecting its descendants.
  std::optional<DigestRecord> find_digest(TaskIndex task) const;
  // Returns an output for which `task` must run. Requires that `is_task_kept_` is final for its consumers.
  std::optional<ObjectIndex> find_required_output(TaskIndex task) const;
  bool mark_changed_ancestors();
  bool is_new_or_changed(TaskIndex task) const;
  // Returns an empty string if no change of the command or the variables of `task` is known.
  std::string describe_own_changes(TaskIndex task) const;
  std::string describe_change(TaskIndex task) const;
  // `state` is kOtherEnvironment or kOutsideCause, and `token` that of the job that ran `task`.
  std::string describe_outside_change(State state, TaskIndex task, uint64_t token) const;

  const JobGraph& graph_;
  const Manifest& manifest_;
  const VariableChoices choices_;
  OutsideChanges outside_changes_;
  std::vector<Result> results_;      // By object.
  std::vector<State> check_states_;  // By task.
  std::vector<bool> is_selected_;
  std::vector<bool> is_task_kept_;
  std::set<StringId> nondeterministic_commands_;  // The arguments of each task whose outputs are known to vary.
  std::map<TaskIndex, std::vector<std::string>> definition_changes_;
  std::vector<TaskIndex> outdated_held_tasks_;
  std::set<std::string> changed_variables_;
  std::set<std::string> outside_causes_;
  std::vector<SuppliedTask> supplied_tasks_;
  uint64_t assumed_token_ = 0;
};

}  // namespace handoff
