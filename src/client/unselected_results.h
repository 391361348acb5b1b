// Keeps a job with --only from outdating the current results of other arrays.
#pragma once

#include "client/result_claim.h"
#include "client/resume_plan.h"
#include "job/job_file.h"

namespace handoff {

// Sets the element of `expected_digests` of each task that is not `is_kept` and that a current result outside
// `is_selected` descends from. Fails if such a task is not known to be deterministic. Reads no result.
absl::Status protect_unselected_results(const JobGraph& graph, const Manifest& manifest, ResultInventory& inventory,
                                        const ResumeOptions& options, const std::vector<bool>& is_selected,
                                        const std::vector<bool>& is_kept, std::vector<uint64_t>* expected_digests);

// Fails if the planned `job`, which has --only, and the live job of `other_claim` may make their results from different
// runs of a task. `manifest` must be the one of the plan, and must have been read after the claim.
absl::Status check_concurrent_job(const CompiledJob& job, const Manifest& manifest, const ClaimRecord& other_claim);

}  // namespace handoff
