#include "cli/job_session.h"

#include <fmt/format.h>

#include <thread>

#include "cli/printer.h"
#include "client/collector.h"
#include "client/submitter.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// What shells report for a command that a signal has ended.
constexpr int kExitSignalBase = 128;

}  // namespace

JobSession::JobSession(const CommonArguments& common, const Access& access, const TemporaryCluster* cluster)
    : common_(common),
      access_(access),
      cluster_(cluster),
      client_(access, display_.make_observer()),
      interrupt_handler_([this](int signal_number) { return handle_interrupt(signal_number); }) {}

absl::StatusOr<pb::JobStatus> JobSession::submit_job(const CompiledJob& job) {
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, submit_graph(client_, *job.graph));
  uploading_job_ = status.id();
  return status;
}

absl::Status JobSession::upload_job_files(SchedulerClient& client, const CompiledJob& job,
                                          const std::stop_token& stop) {
  const absl::Status status = upload_files(client, uploading_job_, job, stop);
  if (!status.ok()) cancel_incomplete_job(client);
  uploading_job_ = 0;
  return status;
}

CommandResult JobSession::upload_and_follow_job(JobId id, const CompiledJob& job, const fs::path& results_directory) {
  absl::Status upload_status;
  set_detach_message(id, results_directory);
  std::jthread uploader([&, client = client_](const std::stop_token& stop) mutable {
    upload_status = upload_job_files(client, job, stop);
    if (upload_status.ok() && cluster_ == nullptr) display_.show_notice(fmt::format("submitted job {}", id));
  });
  const absl::StatusOr<pb::JobStatus> status = wait_for_end(id, results_directory);
  if (!status.ok()) uploader.request_stop();
  uploader.join();
  HANDOFF_RETURN_IF_ERROR(status.status());
  HANDOFF_RETURN_IF_ERROR(upload_status);
  return report_end(*status);
}

CommandResult JobSession::follow_job(JobId id, const fs::path& results_directory) {
  set_detach_message(id, results_directory);
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, wait_for_end(id, results_directory));
  return report_end(status);
}

void JobSession::set_detach_message(JobId id, const fs::path& results_directory) {
  const std::string command = results_directory.empty()
                                  ? fmt::format("wait {}", id)
                                  : fmt::format("collect {} --results {}", id, quote_for_shell(results_directory));
  detach_message_ = fmt::format(
      "detached from job {0}, which continues: `handoff {1}` attaches again and "
      "`handoff cancel {0}` cancels it",
      id, command);
  is_following_ = true;
}

absl::StatusOr<pb::JobStatus> JobSession::wait_for_end(JobId id, const fs::path& results_directory) {
  if (results_directory.empty()) return client_.wait_for_job(id);
  absl::StatusOr<pb::JobStatus> status = collect_results(client_, id, results_directory);
  // After an error during the upload, or on a temporary cluster, the job is cancelled.
  if (status.ok() || cluster_ != nullptr || uploading_job_ != 0) return status;
  pb::ClientRequest request;
  request.mutable_status()->set_job(id);
  const absl::StatusOr<pb::ClientReply> reply = client_.call(request);
  if (!reply.ok() || has_job_ended(reply->job_status())) return status;
  return absl::Status(status.status().code(), fmt::format("{}\n{}", get_message(status.status()), detach_message_));
}

int JobSession::report_end(const pb::JobStatus& status) {
  // `handoff logs` cannot be used once a temporary cluster is gone.
  if (cluster_ != nullptr && status.task_counts().failed() > 0) {
    if (const auto report = describe_first_failure(client_, status.id()); report.ok()) display_.show_notice(*report);
  }
  display_.show_summary(status);
  if (cluster_ == nullptr && status.task_counts().failed() > 0) {
    display_.show_notice(
        fmt::format("`handoff tasks {0} --state failed` lists the failed tasks, and `handoff logs {0} TASK` shows one",
                    status.id()));
  }
  if (common_.print_json) print_output(format_json(status));
  return status.state() == "finished" ? kExitSuccess : kExitFailure;
}

void JobSession::cancel_incomplete_job(SchedulerClient& client) {
  const absl::Status status = client.cancel_job(uploading_job_).status();
  display_.show_notice(fmt::format("job {} was not completely submitted and {}", uploading_job_.load(),
                                   status.ok() ? "was cancelled" : "should be cancelled"));
}

int JobSession::handle_interrupt(int signal_number) {
  if (cluster_ != nullptr) {
    display_.show_last_notice(fmt::format("{}\nThe job is cancelled. Results so far are kept for --resume",
                                          cluster_->read_failure().value_or("interrupted")));
    cluster_->stop();
    return kExitFailure;
  }
  if (uploading_job_ != 0) {
    SchedulerClient client(access_);
    cancel_incomplete_job(client);
    return kExitFailure;
  }
  display_.show_last_notice(is_following_ ? detach_message_
                                          : "interrupted: `handoff jobs` shows whether the job was submitted");
  return kExitSignalBase + signal_number;
}

}  // namespace handoff
