// Submits a job and pushes its input files to the workers.
#pragma once

#include <filesystem>

#include "client/scheduler_client.h"
#include "job/job_file.h"

namespace handoff {

std::string generate_submit_token();

// Returns once the job is journaled. Repeats the request through any outage, which creates no second job.
absl::StatusOr<pb::JobStatus> submit_graph(SchedulerClient& client, const JobGraph& graph, const std::string& token);

// Where this machine has the inputs of a job.
struct UploadSources {
  std::map<ObjectIndex, std::string> paths;
  std::filesystem::path kept_results_directory;  // Has every other upload as TASK/OUTPUT. Empty: there is none.

  bool is_empty() const { return paths.empty() && kept_results_directory.empty(); }
};

struct UploadOptions {
  bool stays_attached = true;  // Until the job ends, instead of until every [files] entry is saved.
  // Set only by the job's submitter. Called once, when every [files] entry is saved.
  std::function<void()> on_submitted;
};

// Pushes the files that the scheduler asks for, also when their copies are lost later. A file that cannot be read or
// has changed since it was hashed is an error while `on_submitted` is outstanding, and otherwise fails its consumers.
// Returns kCancelled after `stop`. Unless it stays attached, it succeeds only once the scheduler confirms the files.
absl::Status serve_uploads(SchedulerClient& client, JobId job, const UploadSources& sources,
                           const std::stop_token& stop, UploadOptions options);

// Fails if the job of `status` will not get all of its [files].
absl::Status check_upload_error(const pb::JobStatus& status);

// Stops `job`, which fails with `error` once its finished results are collected. Unlike a cancel, that keeps them, and
// what hold_on_failure holds.
absl::StatusOr<pb::JobStatus> abort_submit(SchedulerClient& client, JobId job, std::string_view error);

}  // namespace handoff
