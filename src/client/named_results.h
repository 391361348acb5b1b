// Protects a result that a cell of its own job names as an input.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// Fails if a task that is not skipped would replace a recorded result that is or contains an external file of `graph`,
// and the result has either been modified, or was made with another fingerprint before any job named that file.
absl::Status check_named_results(const JobGraph& graph, const std::vector<bool>& is_skipped, const Manifest& manifest,
                                 const std::filesystem::path& results_directory);

}  // namespace handoff
