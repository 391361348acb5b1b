// Fetches a job's results from the workers.
#pragma once

#include "client/job_binding.h"

namespace handoff {

// Delivers the job's results to DIRECTORY/TASK/OUTPUT as they appear, and returns the status with which the job ends.
// Fails if it has finished and the directory lacks a result. A result is confirmed to the scheduler only once it is
// verified and durable. Retries for as long as the scheduler or the holders are unreachable, and waits while another
// collector of the job uses the directory. After an error, such as a failed write, the job keeps its uncollected
// results and its claim.
absl::StatusOr<pb::JobStatus> collect_results(SchedulerClient& client, const JobBinding& binding);

// For the jobs of `directory` that have ended without a collector, records what one would have: their checks, and the
// tasks that failed to reproduce their outputs. `manifest` must be up to date.
absl::Status record_ended_jobs(SchedulerClient& client, const std::filesystem::path& directory,
                               const std::shared_ptr<Manifest>& manifest);

}  // namespace handoff
