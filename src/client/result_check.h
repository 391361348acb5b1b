// Checks that a results directory or URL has every result of a finished job.
#pragma once

#include <absl/types/span.h>

#include <filesystem>
#include <string>

#include "client/result_store.h"
#include "protocol/client.pb.h"

namespace handoff {

// Returns an error unless every result that the job of `status` has delivered or kept is in `store` and matches
// `manifest`. `job` is that job's key. Records the versions of the results that it had to read.
absl::Status check_results_complete(ResultStore& store, Manifest* manifest, JobKey job, const pb::JobStatus& status);

// Returns an error unless `manifest` has a result of `job` for each of `result_hashes`, which are from the scheduler.
// Either of the two may have been restored from a backup.
absl::Status check_result_versions(const std::filesystem::path& directory, const Manifest& manifest, JobKey job,
                                   absl::Span<const uint64_t> result_hashes);

// If `manifest` was restored to a time before the plan of `job`, marks those of its results as kept that have one of
// `kept_result_hashes` and the job's environment. Writes nothing.
void restore_kept_ranges(JobKey job, absl::Span<const uint64_t> kept_result_hashes, Manifest* manifest);

}  // namespace handoff
