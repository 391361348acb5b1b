// Gives the tasks of a job the fingerprints by which a results directory knows them.
//
// A fingerprint normally covers the present version of each external input. There are two exceptions:
// - A required input that no longer exists has its last recorded version.
// - A task keeps its earlier fingerprint when it declares an input that has not changed since it ran. The manifest then
//   records which versions that fingerprint stands for.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "client/manifest.h"
#include "client/outside_changes.h"
#include "job/job_file.h"

namespace handoff {

// Replaces the graphs of `job`, and returns the lines that its submit must append to `manifest`. `held_job` is the job
// that it may take over. `results_directory` is empty unless the results are on this machine. A second call for the
// same job does nothing.
absl::StatusOr<std::string> resolve_fingerprints(const Manifest& manifest,
                                                 const std::filesystem::path& results_directory,
                                                 const std::optional<HeldJob>& held_job, CompiledJob* job);

}  // namespace handoff
