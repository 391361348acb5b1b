// Applies the checks of result_overlap.h to a results URL.
#pragma once

#include "client/result_overlap.h"
#include "job/job_graph.h"

namespace handoff {

// Returns kAlreadyExists if a result of `graph` below `results_url` would replace an import, one of `sources`, another
// result or a directory with other content, or would lie below a file. Writes nothing. `manifest` must have the
// receipts.
absl::Status check_url_result_paths(const JobGraph& graph, JobSources sources, const std::string& results_url,
                                    Manifest manifest);

// Like check_letter_case. Requires an epoch at `results_url`.
absl::Status check_url_letter_case(const JobGraph& graph, const std::string& results_url);

}  // namespace handoff
