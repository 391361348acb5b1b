// Submits a job and pushes its input files to the workers.
#pragma once

#include "client/scheduler_client.h"
#include "job/job_file.h"

namespace handoff {

// Returns once the job is journaled. Fails if the scheduler cannot be reached at first. From then on it repeats the
// request through any outage, which creates no second job.
absl::StatusOr<pb::JobStatus> submit_graph(SchedulerClient& client, const JobGraph& graph);

// Returns once every file of `job` is saved on the workers, or the job has ended. Fails if a file cannot be read or has
// changed since it was hashed, or with kCancelled after `stop`; the caller then cancels the job.
absl::Status upload_files(SchedulerClient& client, JobId job_id, const CompiledJob& job, const std::stop_token& stop);

}  // namespace handoff
