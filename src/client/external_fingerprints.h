// Gives the tasks of a job the fingerprints by which a results directory knows them.
//
// A fingerprint normally covers the present version of each external input. There are two exceptions:
// - A required input that no longer exists has its last recorded version.
// - A task keeps its earlier fingerprint when it lists a new entry, if the user passes --keep-external. The manifest
//   then records which versions that fingerprint stands for.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "client/manifest.h"
#include "client/outside_changes.h"
#include "job/job_file.h"

namespace handoff {

struct ResolvedDeclarations {
  std::string lines;  // The submit must append them to the manifest.
  // The entries that tasks with a recorded result or success list for the first time, and that lack a choice. Those
  // tasks have new fingerprints.
  std::set<std::string> undecided_entries;
};

// Replaces the graphs of `job`. `held_job` is the job that it may take over. `choices` has the entries of
// --keep-external as kIgnore, and those of --rerun-external. A second call for the same job does nothing.
absl::StatusOr<ResolvedDeclarations> resolve_fingerprints(const Manifest& manifest,
                                                          const std::optional<HeldJob>& held_job,
                                                          const VariableChoices& choices, CompiledJob* job);

}  // namespace handoff
