// Checks a job against its results directory or URL, and makes it the only writer of its results.
#pragma once

#include <memory>
#include <string>

#include "cli/commands.h"
#include "client/result_claim.h"
#include "client/resume.h"
#include "client/submitter.h"
#include "client/url_store.h"

namespace handoff {

struct JobComparison {
  absl::Status status;        // From check_live_job_current.
  bool lacks_worker = false;  // The environment could not be compared.
};

struct PreparedJob {
  ResumedJob resumed;  // Without --resume and --only, only `job` is set.
  std::string token = generate_submit_token();
  std::shared_ptr<ResultStore> store;   // Null without --results.
  std::shared_ptr<ResultClaim> claim;   // Null unless the results go to a directory.
  std::shared_ptr<UrlStore> url_store;  // Null unless they go to a URL. The same object as `store`.
  bool discards_replaced = false;
  std::shared_ptr<Manifest> manifest = std::make_shared<Manifest>();  // As in JobBinding.
  JobId attached_job = 0;      // The same job, which is still live. 0: the job has to be submitted.
  JobComparison comparison;    // With `attached_job`.
  bool has_connected = false;  // The scheduler has answered, so the submit continues through any outage.
};

// Returns kUnavailable if the scheduler or the storage could not be asked.
absl::StatusOr<PreparedJob> prepare_job(const CommonArguments& common, const JobArguments& arguments, CompiledJob job);

// Plans a resume, and prints why it would be refused. Writes nothing.
absl::StatusOr<ResumedJob> plan_dry_run(const CommonArguments& common, const JobArguments& arguments,
                                        const CompiledJob& job);

absl::StatusOr<JobComparison> compare_attached_job(const CommonArguments& common, const JobArguments& arguments,
                                                   const PreparedJob& prepared);

// The submitter's claim has excluded other jobs since the submit. The claim of a collector, which has no definition,
// may be newer than the results of a later job, so only `collect --overwrite` lets its job replace files.
absl::Status allow_overwrite_since_submit(ResultClaim& claim);

}  // namespace handoff
