#include "client/submitter.h"

#include <fmt/format.h>

#include <map>
#include <thread>

#include "base/archive.h"
#include "base/file.h"
#include "base/random.h"
#include "base/utf8.h"
#include "client/work_queue.h"
#include "job/graph_encoding.h"
#include "transfer/data_client.h"

namespace handoff {
namespace {

constexpr size_t kPushThreadCount = 8;
constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr TimeUs kFailureReportIntervalUs = 10 * kSecond;
constexpr TimeUs kMaxPollIntervalUs = 250 * kMillisecond;
// While every file is saved. Far below the default --missing-input-timeout.
constexpr TimeUs kIdlePollIntervalUs = kSecond;

// Returns an unnamed temporary file that holds the archive of `directory`.
absl::StatusOr<FileDescriptor> pack_temporarily(const std::string& directory) {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "handoff-upload-XXXXXX";
  FileDescriptor archive(mkostemp(path.data(), O_CLOEXEC));
  if (!archive.is_open() || unlink(path.c_str()) != 0) return make_errno_status(errno, path);
  HANDOFF_RETURN_IF_ERROR(add_context(pack_directory(directory, archive.get()), "cannot pack it into " + path));
  return archive;
}

// Returns kFailedPrecondition if the cause of a failure is on this machine, so that no other worker would help.
absl::Status push_path(DataClient& client, const pb::ObjectLocation& location, const std::string& path) {
  const ObjectContent content = from_proto(location.content());
  const absl::StatusOr<FileDescriptor> file = content.is_directory ? pack_temporarily(path) : open_file(path, O_RDONLY);
  if (!file.ok()) return absl::FailedPreconditionError(file.status().message());
  const std::string file_path = get_descriptor_path(file->get());
  absl::Status status = client.push_file(location.addresses(0), from_proto(location.id()), content, file_path);
  if (!absl::IsDataLoss(status) && !absl::IsInternal(status)) return status;
  const absl::StatusOr<FileDigest> digest = hash_file(file_path);
  if (!digest.ok()) return absl::FailedPreconditionError(digest.status().message());
  if (digest->checksum == content.checksum) return status;
  return absl::FailedPreconditionError("its content changed after the submit");
}

// The calling thread asks the scheduler for targets, and a pool pushes the files.
class Uploader {
 public:
  Uploader(SchedulerClient& client, JobId job_id, const UploadSources& sources, UploadOptions options)
      : client_(client), job_id_(job_id), sources_(sources), options_(std::move(options)) {}

  absl::Status run(const std::stop_token& stop) {
    std::vector<std::jthread> threads;
    while (threads.size() < kPushThreadCount) {
      threads.emplace_back([this](const std::stop_token& thread_stop) { run_pushes(thread_stop); });
    }
    pb::ClientRequest request;
    request.mutable_upload()->set_job(job_id_);
    request.mutable_upload()->set_stays_attached(options_.stays_attached);
    while (!stop.stop_requested()) {
      HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client_.call_until_answered(request, stop));
      client_.get_observer().on_status(reply.job_status());
      const absl::Status upload_status = check_upload_error(reply.job_status());
      if (!options_.stays_attached) HANDOFF_RETURN_IF_ERROR(upload_status);
      if (has_job_ended(reply.job_status())) return absl::OkStatus();
      const bool are_files_saved = reply.remaining_upload_count() == 0 && upload_status.ok();
      if (are_files_saved && options_.on_submitted) std::exchange(options_.on_submitted, nullptr)();
      if (are_files_saved && !options_.stays_attached) return absl::OkStatus();
      const bool is_idle = are_files_saved && reply.remaining_kept_result_count() == 0;
      std::unique_lock lock(mutex_);
      queue_pushes(reply);
      // The reply changes soon after a push ends, so the interval grows with the time since then.
      const TimeUs interval_us = std::clamp((get_time_us() - last_push_end_us_) / 4, kMillisecond, kMaxPollIntervalUs);
      push_ended_.wait_for(lock, stop, std::chrono::microseconds(is_idle ? kIdlePollIntervalUs : interval_us),
                           [&, previous_us = last_push_end_us_] { return last_push_end_us_ != previous_us; });
      HANDOFF_RETURN_IF_ERROR(take_failures(request.mutable_upload()));
    }
    return absl::CancelledError("the upload was stopped");
  }

 private:
  struct Push {
    pb::ObjectLocation location;
    uint32_t generation = 0;
  };

  struct Target {
    std::string address;
    uint32_t generation = 0;  // Of the latest push.
    bool is_pushing = false;  // That push is queued or running.
  };

  // Requires `mutex_`.
  void queue_pushes(const pb::ClientReply& reply) {
    std::vector<Push> pushes;
    for (const pb::ObjectLocation& location : reply.locations()) {
      // The scheduler lists a target again while no bytes arrive, as when a large directory is being packed.
      Target& target = targets_[location.id().object()];
      if (target.is_pushing && target.address == location.addresses(0)) continue;
      target = {location.addresses(0), target.generation + 1, true};
      pushes.push_back({location, target.generation});
    }
    pushes_.push_items(std::move(pushes));
  }

  // Requires `mutex_`.
  absl::Status take_failures(pb::UploadRequest* request) {
    request->clear_failed();
    request->clear_unavailable();
    const TimeUs now_us = get_time_us();
    TimeUs first_failure_us = now_us;
    for (const auto& [object, time_us] : first_failure_times_us_)
      first_failure_us = std::min(first_failure_us, time_us);
    request->set_failure_duration_us(now_us - first_failure_us);
    for (const ObjectId& id : std::exchange(failed_ids_, {})) to_proto(id, request->add_failed());
    for (const auto& [object, error] : std::exchange(local_errors_, {})) {
      if (options_.on_submitted) return error;
      pb::UnavailableUpload& upload = *request->add_unavailable();
      upload.set_object(object);
      upload.set_cause(replace_invalid_utf8(get_message(error)));
    }
    return absl::OkStatus();
  }

  std::string find_path(const pb::ObjectLocation& location) const {
    const auto entry = sources_.paths.find(location.id().object());
    return entry != sources_.paths.end() ? entry->second : (sources_.kept_results_directory / location.path()).string();
  }

  void run_pushes(const std::stop_token& stop) {
    DataClient data_client(client_.get_tls());
    while (!stop.stop_requested()) {
      for (const Push& push : pushes_.pop_items(stop, 1)) {
        const std::string path = find_path(push.location);
        const absl::Status status = push_path(data_client, push.location, path);
        if (!status.ok()) std::this_thread::sleep_for(kRetryDelay);
        record_push(push, path, status);
      }
    }
  }

  void record_push(const Push& push, const std::string& path, const absl::Status& status) {
    const pb::ObjectLocation& location = push.location;
    const std::lock_guard lock(mutex_);
    push_ended_.notify_all();
    last_push_end_us_ = get_time_us();
    Target& target = targets_[location.id().object()];
    const bool is_superseded = push.generation != target.generation;
    if (!is_superseded) target.is_pushing = false;
    if (status.ok() || absl::IsFailedPrecondition(status)) first_failure_times_us_.erase(location.id().object());
    if (status.ok()) return;
    const std::string context = fmt::format("cannot upload {} to {}", path, location.addresses(0));
    if (absl::IsFailedPrecondition(status))
      return local_errors_[location.id().object()].Update(add_context(status, context));
    // A report of a superseded push would make the scheduler abandon the current one.
    if (is_superseded) return;
    failed_ids_.push_back(from_proto(location.id()));
    first_failure_times_us_.try_emplace(location.id().object(), last_push_end_us_);
    if (last_push_end_us_ < next_failure_report_us_) return;
    next_failure_report_us_ = last_push_end_us_ + kFailureReportIntervalUs;
    client_.get_observer().on_notice(fmt::format("{}: {}; retrying", context, get_message(status)));
  }

  SchedulerClient& client_;
  const JobId job_id_;
  const UploadSources& sources_;
  UploadOptions options_;
  WorkQueue<Push> pushes_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any push_ended_;
  std::map<ObjectIndex, Target> targets_;
  std::vector<ObjectId> failed_ids_;
  std::map<ObjectIndex, TimeUs> first_failure_times_us_;  // Of the files whose last push failed.
  TimeUs last_push_end_us_ = get_time_us();
  TimeUs next_failure_report_us_ = 0;
  std::map<ObjectIndex, absl::Status> local_errors_;
};

}  // namespace

std::string generate_submit_token() { return generate_random_hex(16); }

absl::StatusOr<pb::JobStatus> submit_graph(SchedulerClient& client, const JobGraph& graph, const std::string& token) {
  const Payload payload{count_encoded_bytes(graph.get_data()),
                        [&](PartHandler handle_part) { encode_graph_parts(graph.get_data(), handle_part); }};
  pb::ClientRequest request;
  request.mutable_submit()->set_token(token);
  request.mutable_submit()->set_graph_bytes(payload.size_bytes);
  HANDOFF_ASSIGN_OR_RETURN(pb::ClientReply reply, client.call_until_answered(request, {}, payload));
  if (!reply.submit_wait().empty()) fmt::print(stderr, "{}\n", reply.submit_wait());
  while (!reply.submit_wait().empty()) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    HANDOFF_ASSIGN_OR_RETURN(reply, client.call_until_answered(request, {}, payload));
  }
  if (reply.removed_job() == 0) return reply.job_status();
  return absl::FailedPreconditionError(
      fmt::format("the job was submitted as job {} and has ended while the scheduler was unreachable, so long ago that "
                  "its status is no longer kept; the scheduler's log has its outcome",
                  reply.removed_job()));
}

absl::Status serve_uploads(SchedulerClient& client, JobId job, const UploadSources& sources,
                           const std::stop_token& stop, UploadOptions options) {
  if (!sources.is_empty()) return Uploader(client, job, sources, std::move(options)).run(stop);
  if (options.on_submitted) options.on_submitted();
  return absl::OkStatus();
}

absl::Status check_upload_error(const pb::JobStatus& status) {
  if (status.upload_error().empty()) return absl::OkStatus();
  std::string message = fmt::format("job {} was not completely submitted: {}", status.id(), status.upload_error());
  if (!status.errors().empty() && status.errors(0) != status.upload_error()) message += "; " + status.errors(0);
  return absl::AbortedError(message);
}

absl::StatusOr<pb::JobStatus> abort_submit(SchedulerClient& client, JobId job, std::string_view error) {
  pb::ClientRequest request;
  request.mutable_upload()->set_job(job);
  request.mutable_upload()->set_submit_error(replace_invalid_utf8(fmt::format("the submit failed: {}", error)));
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call(request));
  return reply.job_status();
}

}  // namespace handoff
