// Decides which `check` lines of releases up to 0.4.0 still count. They have no digests of what the check has read.
#pragma once

#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// Returns the checks with such a line whose job may have had other outputs of an ancestor than the results were made
// from. Running the others again would recompute ancestors that need not be reproducible.
std::vector<TaskIndex> list_unproven_checks(const JobGraph& graph, const Manifest& manifest);

}  // namespace handoff
