// A command that submits or follows one job, with its progress display and its response to Ctrl-C.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/process.h"
#include "cli/progress.h"
#include "client/job_binding.h"
#include "client/result_store.h"
#include "client/submitter.h"

namespace handoff {

class JobSession {
 public:
  // `cluster` is null unless the job runs on a temporary cluster.
  JobSession(const CommonArguments& common, const Access& access, const TemporaryCluster* cluster = nullptr);
  // Stops a temporary cluster.
  ~JobSession();

  SchedulerClient& get_client() { return client_; }
  void erase_progress() { display_.erase_status(); }

  // Returns once the job is journaled. Until its files are uploaded, Ctrl-C or a failed upload stops it. `claim` is
  // null for a job without a results directory.
  absl::StatusOr<pb::JobStatus> submit_job(const CompiledJob& job, const std::string& token, const ResultClaim* claim);
  // Calls abort_submit for the submitted job, unless its files are uploaded.
  void stop_incomplete_job(SchedulerClient& client, std::string_view error);
  // Returns once the scheduler confirms that the files of the submitted or attached job are saved.
  absl::Status upload_job_files(JobId id);

  // Collects the job's results to the directory of `binding`, and uploads from there what the job still needs.
  absl::Status set_binding(JobBinding binding);
  // For a job whose workers write the results to `url`. `upload_paths` are its [files].
  void set_results_url(std::string url, std::map<ObjectIndex, std::string> upload_paths);
  // Collects during the upload, because the results of the first files may fill the space that the last ones need.
  CommandResult follow_job(JobId id);

 private:
  // Returns an error only if it has stopped the job.
  absl::Status run_uploads(SchedulerClient& client, JobId id, const std::stop_token& stop);
  // Returns false while another client of the job uploads.
  bool take_upload_lock();
  void finish_submit();
  void set_detach_message(JobId id);
  absl::StatusOr<pb::JobStatus> wait_for_end(JobId id);
  absl::StatusOr<pb::JobStatus> wait_for_exports(JobId id);
  absl::Status report_failures(JobId id);
  // Stops the temporary cluster, and deletes what its job has left in the store. Idempotent.
  void stop_cluster();
  // These return the exit code.
  int report_end(pb::JobStatus status);
  int handle_interrupt(int signal_number);

  const CommonArguments& common_;
  const Access access_;
  const TemporaryCluster* const cluster_;
  ProgressDisplay display_;
  SchedulerClient client_;
  std::optional<JobBinding> binding_;
  std::string results_url_;  // Empty unless the workers write the results.
  UploadSources upload_sources_;
  FileDescriptor upload_lock_;  // In the job's claim, so that one of the job's clients uploads at a time.
  std::atomic<JobId> uploading_job_ = 0;
  std::atomic<bool> is_following_ = false;  // Set after `detach_message_`.
  std::string detach_message_;
  std::mutex store_mutex_;  // Guards the next two, which stop_cluster may read on the thread of `interrupt_handler_`.
  std::string store_url_;
  std::string job_token_;
  InterruptHandler interrupt_handler_;
};

// Returns a notice with the size of what deliveries have moved aside in `store`, or an empty string.
std::string describe_replaced_files(ResultStore& store);

}  // namespace handoff
