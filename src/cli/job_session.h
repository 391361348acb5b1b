// A command that submits or follows one job, with its progress display and its response to Ctrl-C.
#pragma once

#include <atomic>
#include <filesystem>
#include <stop_token>
#include <string>

#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/process.h"
#include "cli/progress.h"
#include "client/scheduler_client.h"
#include "job/job_file.h"

namespace handoff {

// An empty `results_directory` follows a job without collecting its results.
class JobSession {
 public:
  // `cluster` is null unless the job runs on a temporary cluster.
  JobSession(const CommonArguments& common, const Access& access, const TemporaryCluster* cluster = nullptr);

  SchedulerClient& get_client() { return client_; }
  void erase_progress() { display_.erase_status(); }

  // Returns once the job is journaled. Until its files are uploaded, Ctrl-C cancels it.
  absl::StatusOr<pb::JobStatus> submit_job(const CompiledJob& job);
  // Cancels the submitted job before its files are uploaded.
  void cancel_incomplete_job(SchedulerClient& client);
  // Cancels the submitted job if its files cannot be uploaded.
  absl::Status upload_job_files(SchedulerClient& client, const CompiledJob& job, const std::stop_token& stop = {});

  // Collects during the upload, because the results of the first files may fill the space that the last ones need.
  CommandResult upload_and_follow_job(JobId id, const CompiledJob& job, const std::filesystem::path& results_directory);
  CommandResult follow_job(JobId id, const std::filesystem::path& results_directory);

 private:
  void set_detach_message(JobId id, const std::filesystem::path& results_directory);
  absl::StatusOr<pb::JobStatus> wait_for_end(JobId id, const std::filesystem::path& results_directory);
  // These return the exit code.
  int report_end(const pb::JobStatus& status);
  int handle_interrupt(int signal_number);

  const CommonArguments& common_;
  const Access access_;
  const TemporaryCluster* const cluster_;
  ProgressDisplay display_;
  SchedulerClient client_;
  std::atomic<JobId> uploading_job_ = 0;
  std::atomic<bool> is_following_ = false;  // Set after `detach_message_`.
  std::string detach_message_;
  InterruptHandler interrupt_handler_;
};

}  // namespace handoff
