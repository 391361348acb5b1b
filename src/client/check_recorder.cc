#include "client/check_recorder.h"

#include <algorithm>

#include "base/clock.h"
#include "base/sleep.h"
#include "client/result_directory.h"

namespace handoff {
namespace {

constexpr TimeUs kMinPollIntervalUs = kSecond;
// The interval in units of the duration of a poll, which bounds the load of a job with millions of checks.
constexpr TimeUs kPollIntervalFactor = 50;

}  // namespace

CheckRecorder::CheckRecorder(const SchedulerClient& client, JobKey job, const ResultClaim& claim, bool has_kept_results)
    : client_(client), job_(job), claim_(claim), has_kept_results_(has_kept_results) {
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

// A success follows the digests of the outputs that it has checked, so that any later change of those outdates it.
std::string CheckRecorder::format_lines(const pb::ClientReply& reply) const {
  if (!claim_.is_held()) return "";
  DigestTracker tracker(/*is_for_checks=*/true);
  tracker.add_digests(reply.task_fingerprints(), reply.task_digests());
  std::string lines = tracker.apply_digests(manifest_);
  const uint64_t revision =
      manifest_.has_changed_since_plan(job_.token, has_kept_results_) ? 0 : tracker.get_revision();
  // The ancestors of a recorded check have digests, so only a change of one can have outdated it.
  uint64_t change_revision = 0;
  for (const auto& [token, job_revision] : manifest_.change_revisions)
    change_revision = std::max(change_revision, job_revision);
  for (const uint64_t fingerprint : reply.succeeded_checks()) {
    const auto record = manifest_.checks.find(fingerprint);
    if (record == manifest_.checks.end() || record->second.token != job_.token ||
        record->second.revision < std::min(revision, change_revision))
      lines += format_check_line(fingerprint, CheckRecord{revision, job_.token});
  }
  for (const uint64_t fingerprint : reply.other_checks()) {
    if (manifest_.checks.contains(fingerprint)) lines += format_check_line(fingerprint, std::nullopt);
  }
  if (lines.empty()) return lines;
  if (manifest_.get_environment(job_.token).digests.format_text() != reply.environment())
    lines.insert(0, format_environment_line(job_.token, reply.environment()));
  return format_job_line(job_) + lines;
}

absl::Status CheckRecorder::record_checks(const std::stop_token& stop) {
  pb::ClientRequest request;
  request.mutable_checks()->set_job(job_.job);
  do {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client_.call_until_answered(request, stop));
    // Most jobs have no checks, and a large manifest is slow to parse.
    may_have_checks_ = request.checks().offset() != 0 || reply.succeeded_checks_size() + reply.other_checks_size() > 0;
    if (!may_have_checks_) return absl::OkStatus();
    HANDOFF_RETURN_IF_ERROR(update_manifest(claim_.get_directory(), &manifest_));  // Most of it without the lock.
    // If the lines change a digest, the second call renews the earlier successes.
    for (int call_count = 0; call_count < 2; ++call_count) {
      HANDOFF_RETURN_IF_ERROR(
          ResultDirectory::append_lines(claim_.get_directory(), &manifest_, [&] { return format_lines(reply); }));
    }
    request.mutable_checks()->set_offset(reply.next_offset());
  } while (request.checks().offset() != 0);
  return absl::OkStatus();
}

}  // namespace handoff
