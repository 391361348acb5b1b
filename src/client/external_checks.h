// The reasons for which a submit with external inputs is refused.
#pragma once

#include <string>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_file.h"

namespace handoff {

// Fails if an external input of `job` is, contains or lies in one of its results, or contains `results_location`, which
// is a directory or a URL.
absl::Status check_external_overlap(const CompiledJob& job, const std::string& results_location);

// Fails if a task that `graph` runs has a required external input that does not exist.
absl::Status check_external_inputs_present(const JobGraph& graph);

// Does that for one task.
absl::Status check_external_inputs_present(const JobGraph& graph, TaskIndex task);

// If `job` has paths or URLs and no [external] table, fails if the submit `keeps_work` of an earlier job, and otherwise
// calls `print_warning`.
absl::Status check_external_table(const CompiledJob& job, bool keeps_work,
                                  absl::FunctionRef<void(std::string_view)> print_warning);

// Fails, and names them, if there are ResolvedDeclarations::undecided_entries.
absl::Status check_entries_chosen(const std::set<std::string>& undecided_entries);

// Fails if an external input of `graph` has another version than the live `job`, which has `state`, was submitted with.
absl::Status check_live_versions(const JobGraph& graph, const Manifest& manifest, JobId job,
                                 const pb::OutsideState& state);

// The error for an attach to a live job that was submitted before a change.
absl::Status describe_outdated_job(JobId job, std::string_view cause, std::string_view alternative = "");

}  // namespace handoff
