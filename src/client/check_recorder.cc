#include "client/check_recorder.h"

#include <algorithm>

#include "base/clock.h"
#include "base/sleep.h"

namespace handoff {
namespace {

constexpr TimeUs kMinPollIntervalUs = kSecond;
// The interval in units of the duration of a poll, which bounds the load of a job with millions of checks.
constexpr TimeUs kPollIntervalFactor = 50;

}  // namespace

CheckRecorder::CheckRecorder(const SchedulerClient& client, JobKey job, std::filesystem::path results_directory)
    : client_(client), job_(job), results_directory_(std::move(results_directory)) {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (may_have_checks_ && !stop.stop_requested()) {
      const TimeUs started_at_us = get_time_us();
      record_checks(stop).IgnoreError();  // finish_recording reports an error that lasts.
      const TimeUs interval_us =
          std::clamp((get_time_us() - started_at_us) * kPollIntervalFactor, kMinPollIntervalUs, 60 * kSecond);
      sleep_unless_stopped(stop, interval_us);
    }
  });
}

absl::Status CheckRecorder::finish_recording() {
  thread_ = {};
  return may_have_checks_ ? record_checks({}) : absl::OkStatus();
}

absl::Status CheckRecorder::record_checks(const std::stop_token& stop) {
  pb::ClientRequest request;
  request.mutable_checks()->set_job(job_.job);
  if (manifest_.parsed_bytes == 0) {
    // Most jobs have no checks, and a large manifest is slow to parse.
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client_.call_until_answered(request, stop));
    may_have_checks_ = reply.succeeded_checks_size() + reply.other_checks_size() > 0;
    if (!may_have_checks_) return absl::OkStatus();
  }
  do {
    // The revision precedes the listing, so that a later change of an ancestor's outputs outdates the record.
    HANDOFF_RETURN_IF_ERROR(update_manifest(results_directory_, &manifest_));
    const auto superseded = manifest_.is_superseded.find(job_);
    const uint64_t revision =
        superseded != manifest_.is_superseded.end() && superseded->second ? 0 : manifest_.revision;
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client_.call_until_answered(request, stop));
    std::string lines;
    for (const uint64_t fingerprint : reply.succeeded_checks()) {
      const auto record = manifest_.checks.find(fingerprint);
      if (record == manifest_.checks.end() || record->second.revision < revision || record->second.token != job_.token)
        lines += format_check_line(fingerprint, CheckRecord{revision, job_.token});
    }
    for (const uint64_t fingerprint : reply.other_checks()) {
      if (manifest_.checks.contains(fingerprint)) lines += format_check_line(fingerprint, std::nullopt);
    }
    if (!lines.empty()) {
      if (manifest_.get_environment(job_.token).digests.format_text() != reply.environment())
        lines.insert(0, format_environment_line(job_.token, reply.environment()));
      HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(results_directory_));
      HANDOFF_RETURN_IF_ERROR(append_to_manifest(results_directory_, lines));
    }
    request.mutable_checks()->set_offset(reply.next_offset());
  } while (request.checks().offset() != 0);
  return absl::OkStatus();
}

}  // namespace handoff
