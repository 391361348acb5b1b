#include "cli/job_session.h"

#include <fmt/format.h>

#include <thread>

#include "base/file.h"
#include "base/sleep.h"
#include "base/units.h"
#include "cli/printer.h"
#include "client/collector.h"
#include "client/exported_results.h"
#include "client/store_removal.h"

namespace handoff {
namespace {

// What shells report for a command that a signal has ended.
constexpr int kExitSignalBase = 128;

}  // namespace

std::string describe_replaced_files(ResultStore& store) {
  const std::optional<uint64_t> size_bytes = store.measure_replaced_files();
  if (!size_bytes) return "";
  return fmt::format("{} has {} of files that results have replaced; delete it if you do not need them",
                     store.locate_result(fmt::format("{}/{}", kMetadataDirectoryName, kReplacedDirectoryName)),
                     format_size(*size_bytes));
}

JobSession::JobSession(const CommonArguments& common, const Access& access, const TemporaryCluster* cluster)
    : common_(common),
      access_(access),
      cluster_(cluster),
      client_(access, display_.make_observer()),
      interrupt_handler_([this](int signal_number) { return handle_interrupt(signal_number); }) {
  raise_descriptor_limit();
}

JobSession::~JobSession() {
  if (cluster_ != nullptr) stop_cluster();
}

void JobSession::stop_cluster() {
  const std::lock_guard lock(store_mutex_);
  cluster_->stop();
  if (store_url_.empty()) return;
  if (const absl::Status status = remove_store_prefix(std::exchange(store_url_, ""), job_token_); !status.ok())
    print_notice(get_message(status));
}

absl::StatusOr<pb::JobStatus> JobSession::submit_job(const CompiledJob& job, const std::string& token,
                                                     const ResultClaim* claim) {
  upload_sources_.paths = job.upload_paths;
  {
    const std::lock_guard lock(store_mutex_);
    store_url_ = job.graph->get_store_url();
    job_token_ = token;
  }
  if (claim != nullptr) {
    HANDOFF_ASSIGN_OR_RETURN(upload_lock_, lock_directory(claim->get_path()));
  }
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, submit_graph(client_, *job.graph, token));
  uploading_job_ = status.id();
  return status;
}

bool JobSession::take_upload_lock() {
  if (!binding_ || upload_sources_.is_empty() || upload_lock_.is_open()) return true;
  upload_lock_ = lock_directory(binding_->claim->get_path()).value_or(FileDescriptor());
  return upload_lock_.is_open();
}

absl::Status JobSession::upload_job_files(JobId id) {
  for (uint32_t wait_ms = 0; !take_upload_lock(); wait_ms = kLongPollMs) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client_.poll_status(id, wait_ms));
    HANDOFF_RETURN_IF_ERROR(check_upload_error(status));
    if (status.unsaved_file_count() == 0) return absl::OkStatus();
  }
  UploadOptions options{.stays_attached = false};
  if (uploading_job_ != 0) options.on_submitted = [] {};
  const absl::Status status = serve_uploads(client_, id, upload_sources_, {}, std::move(options));
  // After kAborted, the scheduler has stopped or ended the job.
  if (!status.ok() && !absl::IsAborted(status)) stop_incomplete_job(client_, get_message(status));
  uploading_job_ = 0;
  return status;
}

absl::Status JobSession::set_binding(JobBinding binding) {
  const ResultClaim& claim = *binding_.emplace(std::move(binding)).claim;
  if (uploading_job_ != 0) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client_.poll_status(binding_->job.job, 0));
  // Release 0.2.0 has not counted the kept results of its jobs. Only the submitter's claim lists the files.
  const bool may_keep_results =
      status.kept_result_count() > 0 || binding_->manifest->is_superseded.contains(binding_->job.without_token());
  upload_sources_ = {claim.get_record().upload_paths, may_keep_results ? claim.get_directory() : ""};
  return absl::OkStatus();
}

void JobSession::set_results_url(std::string url, std::map<ObjectIndex, std::string> upload_paths) {
  results_url_ = std::move(url);
  upload_sources_.paths = std::move(upload_paths);
}

absl::Status JobSession::run_uploads(SchedulerClient& client, JobId id, const std::stop_token& stop) {
  while (!take_upload_lock()) {
    if (!sleep_unless_stopped(stop, kLongPollMs * kMillisecond)) return absl::OkStatus();
  }
  UploadOptions options;
  if (uploading_job_ != 0) options.on_submitted = [this] { finish_submit(); };
  const absl::Status status = serve_uploads(client, id, upload_sources_, stop, std::move(options));
  if (status.ok() || stop.stop_requested()) return absl::OkStatus();
  if (uploading_job_ != 0) {
    stop_incomplete_job(client, get_message(status));
    return status;
  }
  display_.show_notice(get_message(status));
  upload_lock_.reset();
  return absl::OkStatus();
}

void JobSession::finish_submit() {
  const JobId id = uploading_job_.exchange(0);
  if (id != 0 && cluster_ == nullptr) display_.show_notice(fmt::format("submitted job {}", id));
}

CommandResult JobSession::follow_job(JobId id) {
  set_detach_message(id);
  absl::Status upload_status;
  std::jthread uploader(
      [&, client = client_](const std::stop_token& stop) mutable { upload_status = run_uploads(client, id, stop); });
  const absl::StatusOr<pb::JobStatus> status = wait_for_end(id);
  uploader.request_stop();
  uploader.join();
  if (!status.ok()) {
    stop_incomplete_job(client_, get_message(status.status()));
    return status.status();
  }
  if (status->upload_error().empty()) finish_submit();
  uploading_job_ = 0;
  HANDOFF_RETURN_IF_ERROR(upload_status);
  return report_end(*status);
}

void JobSession::set_detach_message(JobId id) {
  const std::string command =
      binding_ ? fmt::format("collect {} --results {}", id, quote_for_shell(binding_->claim->get_directory()))
               : fmt::format("wait {}", id);
  detach_message_ = fmt::format(
      "detached from job {0}, which continues: `handoff {1}` attaches again and "
      "`handoff cancel {0}` cancels it",
      id, command);
  is_following_ = true;
}

absl::StatusOr<pb::JobStatus> JobSession::wait_for_exports(JobId id) {
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client_.wait_for_job(id));
  const absl::StatusOr<std::unique_ptr<UrlStore>> store = UrlStore::open(results_url_);
  const absl::Status record_status = store.ok() ? record_exported_job(**store, status) : store.status();
  if (absl::IsFailedPrecondition(record_status)) return record_status;
  HANDOFF_RETURN_IF_ERROR(
      add_context(record_status, fmt::format("job {} is {}, but its results cannot be checked", id, status.state())));
  if (const std::string notice = describe_replaced_files(**store); !notice.empty()) display_.show_notice(notice);
  return status;
}

absl::StatusOr<pb::JobStatus> JobSession::wait_for_end(JobId id) {
  if (!results_url_.empty()) return wait_for_exports(id);
  if (!binding_) return client_.wait_for_job(id);
  absl::StatusOr<pb::JobStatus> status = collect_results(client_, *binding_);
  // After an error during the upload, or on a temporary cluster, the job does not continue.
  if (status.ok() || cluster_ != nullptr || uploading_job_ != 0) return status;
  pb::ClientRequest request;
  request.mutable_status()->set_job(id);
  const absl::StatusOr<pb::ClientReply> reply = client_.call(request);
  if (!reply.ok() || has_job_ended(reply->job_status())) return status;
  return absl::Status(status.status().code(), fmt::format("{}\n{}", get_message(status.status()), detach_message_));
}

absl::Status JobSession::report_failures(JobId id) {
  constexpr uint32_t kMaxSavedReportCount = 100;
  HANDOFF_ASSIGN_OR_RETURN(const std::string first, describe_failures(client_, id, 1, /*includes_full_logs=*/false));
  display_.show_notice("the first task that failed:\n" + first);
  if (!binding_) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const std::string reports,
                           describe_failures(client_, id, kMaxSavedReportCount, /*includes_full_logs=*/true));
  const std::filesystem::path path = binding_->claim->get_directory() / kMetadataDirectoryName / "failures.log";
  HANDOFF_RETURN_IF_ERROR(write_file(path, reports));
  display_.show_notice(fmt::format("{} has the reports and logs of the failed tasks", path.string()));
  return absl::OkStatus();
}

int JobSession::report_end(pb::JobStatus status) {
  if (cluster_ != nullptr && is_job_held(status)) {  // Its outputs go with the temporary cluster.
    status.set_state("failed");
    status.clear_held_until_unix_ms();
    status.clear_bytes_stored();
    status.clear_notes();
  }
  // `handoff logs` cannot be used once a temporary cluster is gone.
  if (cluster_ != nullptr && status.task_counts().failed() > 0) {
    const absl::Status error = report_failures(status.id());
    if (!error.ok() && !absl::IsNotFound(error)) display_.show_notice(get_message(error));
  }
  if (binding_) {
    DirectoryStore store(binding_->claim->get_directory());
    if (const std::string notice = describe_replaced_files(store); !notice.empty()) display_.show_notice(notice);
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

void JobSession::stop_incomplete_job(SchedulerClient& client, std::string_view error) {
  const JobId id = uploading_job_.exchange(0);
  if (id == 0) return;
  const absl::StatusOr<pb::JobStatus> status = abort_submit(client, id, error);
  std::string message = fmt::format("job {} was not completely submitted and {}", id,
                                    status.ok() ? "is stopped" : "stops once the scheduler notices that");
  if (cluster_ == nullptr && (!status.ok() || status->uncollected_result_count() > 0)) {
    message += fmt::format(
        "; it fails once its finished results are collected: `handoff collect {0} --results DIR` "
        "fetches them, and `handoff cancel {0}` drops them",
        id);
  }
  display_.show_notice(message);
}

int JobSession::handle_interrupt(int signal_number) {
  if (cluster_ != nullptr) {
    display_.show_last_notice(fmt::format("{}\nThe job is cancelled. Results so far are kept for --resume",
                                          cluster_->read_failure().value_or("interrupted")));
    stop_cluster();
    return kExitFailure;
  }
  if (uploading_job_ != 0) {
    SchedulerClient client(access_);
    stop_incomplete_job(client, "the submitter was interrupted");
    return kExitFailure;
  }
  display_.show_last_notice(is_following_ ? detach_message_
                                          : "interrupted: `handoff jobs` shows whether the job was submitted");
  return kExitSignalBase + signal_number;
}

}  // namespace handoff
