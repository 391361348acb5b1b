// Records in the manifest which of a job's checks (JobGraph::get_checks) have succeeded, so that --resume can keep
// them.
#pragma once

#include <thread>

#include "client/manifest.h"
#include "client/result_claim.h"
#include "client/scheduler_client.h"

namespace handoff {

// Polls on a thread of its own, so that an interrupted job keeps most records. A lost record only costs a rerun.
class CheckRecorder {
 public:
  // Records nothing once `claim`, which must outlive it, is lost.
  CheckRecorder(const SchedulerClient& client, JobKey job, const ResultClaim& claim, bool has_kept_results);

  // Records the final states. Requires that the job has ended and that its digests are in the manifest.
  absl::Status finish_recording();

 private:
  absl::Status record_checks(const std::stop_token& stop);
  std::string format_lines(const pb::ClientReply& reply) const;

  SchedulerClient client_;
  const JobKey job_;
  const ResultClaim& claim_;
  const bool has_kept_results_;
  Manifest manifest_;
  bool may_have_checks_ = true;
  std::jthread thread_;  // Uses the members above until it is joined.
};

}  // namespace handoff
