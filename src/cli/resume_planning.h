// Plans a resume with what the scheduler knows: its jobs, and the environment of its workers.
#pragma once

#include <memory>
#include <vector>

#include "cli/commands.h"
#include "client/resume.h"
#include "client/scheduler_client.h"

namespace handoff {

// These two return kUnavailable for any failure. A temporary cluster has no jobs.
absl::StatusOr<std::unique_ptr<SchedulerClient>> connect_to_scheduler(
    const CommonArguments& common, TimeUs retry_duration_us = kFirstConnectDurationUs);
absl::StatusOr<std::vector<pb::JobStatus>> list_jobs(const CommonArguments& common, const JobArguments& arguments);

struct WorkerEnvironment {
  EnvironmentDigests digests;  // Unknown if no worker is connected.
  bool has_pool = false;
};

// Returns the environment of the workers that would run the job. With `waits_for_pool`, a pool starts one if necessary.
absl::StatusOr<WorkerEnvironment> fetch_environment(const CommonArguments& common, const JobArguments& arguments,
                                                    bool waits_for_pool = false);

// Plans the resume of `job` and prints a summary. Returns kUnavailable for any failure to ask the scheduler. A dry run
// needs neither the scheduler nor a choice for each changed variable.
absl::StatusOr<ResumedJob> resume_job(const CommonArguments& common, const JobArguments& arguments,
                                      const CompiledJob& job, ResultStore& store, Manifest* manifest);

// Plans a job with --only and without --resume, whose results are absent. It uses the current results upstream. One
// that a change outside the job may have outdated is recomputed without a choice, because it is not replaced.
absl::StatusOr<ResumedJob> plan_selection(const CommonArguments& common, const JobArguments& arguments,
                                          const CompiledJob& job, ResultStore& store, Manifest* manifest);

}  // namespace handoff
