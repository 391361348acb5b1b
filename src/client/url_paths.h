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

// Returns kAlreadyExists if a result of the resumed `graph` is recorded as a file, but a directory that no export has
// written has its path in S3. check_url_result_paths omits that, because it would have to list the kept results too.
absl::Status check_replaced_s3_files(const JobGraph& graph, const std::string& results_url, const Manifest& manifest);

// Like check_letter_case. Requires an epoch at `results_url`.
absl::Status check_url_letter_case(const JobGraph& graph, const std::string& results_url);

}  // namespace handoff
