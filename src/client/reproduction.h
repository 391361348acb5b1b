// Finds out where the inputs of one task can come from once its job has deleted them.
#pragma once

#include <filesystem>
#include <set>

#include "base/status.h"
#include "job/job_file.h"

namespace handoff {

struct Reproduction {
  // Its results are those inputs of the task that are neither in its `upload_paths` nor in `absent_inputs`.
  CompiledJob job;
  uint64_t task_count = 0;              // That `job` runs.
  std::set<ObjectIndex> absent_inputs;  // As the results directory records them.
};

// Uses the [files] of `job` and the current results in `results_directory`, which may be an empty path, and recomputes
// the rest. As with --resume, all outputs of one producer come from one attempt, and a task that a used result descends
// from must reproduce its outputs. If it has failed to, also in an earlier job for `download_directory`, the result is
// recomputed. Writes nothing.
absl::StatusOr<Reproduction> plan_reproduction(CompiledJob job, TaskIndex task,
                                               const std::filesystem::path& results_directory,
                                               const std::filesystem::path& download_directory);

// Creates `directory`, and removes those results of `reproduction` from it that were made by an earlier version of the
// job, or from other supplied results.
absl::Status prepare_download_directory(const Reproduction& reproduction, const std::filesystem::path& directory);

// Returns the inputs of the task that are known to be absent, once the job has delivered to `download_directory`.
absl::StatusOr<std::set<ObjectIndex>> list_absent_inputs(const Reproduction& reproduction,
                                                         const std::filesystem::path& download_directory);

}  // namespace handoff
