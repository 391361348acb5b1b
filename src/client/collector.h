// Fetches a job's results from the workers.
#pragma once

#include <filesystem>

#include "client/scheduler_client.h"
#include "protocol/ids.h"

namespace handoff {

// Delivers the results of `job` to DIRECTORY/TASK/OUTPUT as they appear, and returns the status with which the job
// ends. A result is confirmed to the scheduler only once it is verified and durable. Retries for as long as the
// scheduler or the holders are unreachable, and waits while another collector of the job uses `directory`. After an
// error, such as a failed write, the job keeps its uncollected results.
absl::StatusOr<pb::JobStatus> collect_results(SchedulerClient& client, JobId job,
                                              const std::filesystem::path& directory);

}  // namespace handoff
