// Records in the manifest which of a job's checks (JobGraph::get_checks) have succeeded, so that --resume can skip
// them.
#pragma once

#include <filesystem>
#include <thread>

#include "client/manifest.h"
#include "client/scheduler_client.h"

namespace handoff {

// Polls on a thread of its own, so that an interrupted job keeps most records. A lost record only costs a rerun.
class CheckRecorder {
 public:
  CheckRecorder(const SchedulerClient& client, JobKey job, std::filesystem::path results_directory);

  // Records the final states. Requires that the job has ended and that its digests are in the manifest.
  absl::Status finish_recording();

 private:
  absl::Status record_checks(const std::stop_token& stop);

  SchedulerClient client_;
  const JobKey job_;
  const std::filesystem::path results_directory_;
  Manifest manifest_;
  bool may_have_checks_ = true;
  std::jthread thread_;  // Uses the members above until it is joined.
};

}  // namespace handoff
