// Ties a job to its one results directory: the directory has the job's claim, and the scheduler has the directory's id.
#pragma once

#include <filesystem>
#include <memory>

#include "client/manifest.h"
#include "client/result_claim.h"
#include "client/scheduler_client.h"

namespace handoff {

struct JobBinding {
  JobKey job;
  pb::ResultsDirectory directory;
  std::shared_ptr<ResultClaim> claim;
  // The lines that this process has parsed. A large manifest is slow to parse, so each step continues from the last.
  std::shared_ptr<Manifest> manifest;
  bool discards_replaced = false;  // The collector keeps no ReplacedFiles.
  // The job had ended and had no claim in the directory, which may be another job's by now. Nothing is recorded for it.
  bool is_read_only = false;

  // Returns a request that confirms nothing, does not wait, and lists at most one result.
  pb::ClientRequest make_collect_request() const;
  // Fails if the job of `status` is live and delivers to another directory.
  absl::Status check_status(const pb::JobStatus& status) const;
};

// Returns kAlreadyExists if a live job without a claim may deliver one of the result paths of `claim` to its directory:
// one of release 0.2.0 or earlier, or one whose claim was lost when the directory was restored from a backup.
absl::Status check_unclaimed_jobs(SchedulerClient& client, const ResultClaim& claim, const Manifest& manifest);

// Returns kAlreadyExists if the job of `status` is live or held, and `directory` is a copy of its results directory,
// which still exists. `manifest` is that of `directory`.
absl::Status check_original_directory(const pb::JobStatus& status, const std::filesystem::path& directory,
                                      const Manifest& manifest);

// Returns TASK/OUTPUT for each result of `job`, or nothing once it has ended.
absl::StatusOr<std::vector<std::string>> list_result_paths(SchedulerClient& client, JobId job);

// Empty once the job has ended.
absl::StatusOr<pb::OutsideState> fetch_outside_state(SchedulerClient& client, JobId job);

// Binds the job of `status`, which has `claim`.
absl::StatusOr<JobBinding> bind_claimed_job(SchedulerClient& client, const pb::JobStatus& status,
                                            std::shared_ptr<ResultClaim> claim,
                                            const std::shared_ptr<Manifest>& manifest);

// Binds `job` to `directory`, and claims its result paths if its submitter has not. Returns kAlreadyExists if a live
// job has one of them. Without `overwrite`, fails if the job has results elsewhere or a later job has evicted it.
absl::StatusOr<JobBinding> bind_job(SchedulerClient& client, JobId job, const std::filesystem::path& directory,
                                    bool overwrite);

}  // namespace handoff
