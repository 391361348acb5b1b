// Compares a job with the results that a directory already holds.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "client/external_fingerprints.h"
#include "client/resume_plan.h"
#include "job/job_file.h"

namespace handoff {

// Returns an error that names a result of `graph` whose path exists in `store`, if there is one.
absl::Status check_results_absent(const JobGraph& graph, ResultStore& store);

struct ResumedJob {
  CompiledJob job;
  std::vector<std::string> kept_results;       // As TASK/OUTPUT.
  std::vector<uint64_t> kept_indexes;          // Their ResultRecord::index.
  std::vector<uint32_t> kept_ancestors;        // As in Manifest.
  std::vector<std::string> unrelated_results;  // Those in the directory that the job does not have. Sorted.
  std::vector<std::pair<TaskIndex, std::string>> explanations;  // Why each remaining task runs.
  uint64_t kept_task_count = 0;                                 // Without [files] entries.
  uint64_t remaining_task_count = 0;
  uint64_t current_result_count = 0;
  uint64_t manifest_bytes = 0;  // The part of the manifest that the plan is based on.
  VariableChoices choices;      // These five are as in ResumePlan.
  std::set<std::string> changed_variables;
  std::set<std::string> outside_causes;
  std::vector<SuppliedTask> supplied_tasks;
  std::map<std::string, uint64_t> definition_change_counts;
  ResolvedDeclarations declarations;
  std::string held_environment_line;       // The manifest may lack the environment that `supplied_tasks` refer to.
  EnvironmentDigests assumed_environment;  // Unknown unless the plan relies on it, for lack of a worker.
  std::string version_lines;               // From ResultInventory.
  std::map<std::string, int64_t> raised_times_ns;  // For set_result_times.
};

// Reduces `job` to the tasks that its ResumePlan runs. Writes no file, and updates `manifest`.
// `options.explains_tasks` fills `explanations`.
absl::StatusOr<ResumedJob> plan_resume(CompiledJob job, ResultStore& store, Manifest* manifest,
                                       const ResumeOptions& options = {});

// Records the versions that the plan of `resumed` has verified, and dates the kept results of a directory as it says.
absl::Status record_kept_results(const ResumedJob& resumed, ResultStore& store, Manifest* manifest);

// Returns the arrays of `graph` that have a result in `store` that is older than a change of the outputs of
// one of its ancestors. Reads no result.
absl::StatusOr<std::set<std::string>> list_arrays_with_changed_ancestors(const JobGraph& graph,
                                                                         const Manifest& manifest, ResultStore& store);

// Fails, and names them, if a result is outdated by variables for which the user has made no choice.
absl::Status check_variables_chosen(const ResumedJob& resumed);

// Fails if `options.held_job`, a live job with the definition of `job`, was given other variables
// than a new submit would get, or keeps results that were.
absl::Status check_live_job_current(const CompiledJob& job, const Manifest& manifest, const ResumeOptions& options);

// Records in `store` what later commands must know about `resumed`, which is about to be submitted with
// `token`.
absl::Status record_submit(const ResumedJob& resumed, uint64_t token, ResultStore& store, Manifest* manifest);

// Records that `job`, the submitted form of `resumed`, may recompute results in `results_directory`. Fails if
// another job has replaced a kept result since plan_resume.
absl::Status claim_results(const ResumedJob& resumed, JobKey job, const std::filesystem::path& results_directory);

}  // namespace handoff
