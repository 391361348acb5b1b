// Requests to the scheduler, with reconnects.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string_view>

#include "base/part_handler.h"
#include "discovery/member_watcher.h"
#include "net/access_file.h"
#include "net/blocking_connection.h"
#include "protocol/client.pb.h"

namespace handoff {

// Receives what long operations have to tell the user.
struct ProgressObserver {
  std::function<void(const pb::JobStatus&)> on_status = [](const pb::JobStatus&) {};
  std::function<void(std::string_view)> on_notice = [](std::string_view) {};  // Called from any thread.
};

// How long a status or collect request waits at the scheduler, and so the interval between progress reports.
inline constexpr uint32_t kLongPollMs = 500;
// Covers a scheduler that was started just before the submit.
inline constexpr TimeUs kFirstConnectDurationUs = 10 * kSecond;

bool is_job_held(const pb::JobStatus& status);
// Also true for a held job, which has failed as far as a client is concerned.
bool has_job_ended(const pb::JobStatus& status);

// The bytes that follow a request. They are produced again for each repetition.
struct Payload {
  uint64_t size_bytes = 0;
  std::function<void(PartHandler)> produce_parts = [](PartHandler) {};
};

// Connects on first use. Once a reply has named the cluster id, a reply with another one is kFailedPrecondition,
// because job ids mean something else there. An error that the scheduler reports is kInvalidArgument.
// With a group, it connects to the leader.
// Not thread-safe; a copy has its own connection.
class SchedulerClient {
 public:
  explicit SchedulerClient(const Access& access, ProgressObserver observer = {});
  SchedulerClient(const SchedulerClient& other);

  const TlsContext& get_tls() const { return tls_; }
  const ProgressObserver& get_observer() const { return observer_; }
  // 0 before the first reply.
  uint64_t get_cluster_id() const { return cluster_id_; }

  // Tries to connect at least once. A positive `retry_duration_us` is extended while a group can elect a leader.
  absl::Status connect(TimeUs retry_duration_us = 0);

  // Sends `request` once, and again if a group changes its leader meanwhile. Returns kUnavailable within seconds if
  // no scheduler answers, or after a minute if a group that can elect a leader has none.
  absl::StatusOr<pb::ClientReply> call(pb::ClientRequest request);

  // Repeats `request`, followed by `payload`, until the scheduler answers or `stop` is requested.
  absl::StatusOr<pb::ClientReply> call_until_answered(pb::ClientRequest request, const std::stop_token& stop = {},
                                                      const Payload& payload = {});

  // Returns the job's status after it has ended or `wait_ms` has passed, and passes it to the observer.
  absl::StatusOr<pb::JobStatus> poll_status(uint32_t job, uint32_t wait_ms);
  absl::StatusOr<pb::JobStatus> wait_for_job(uint32_t job);
  absl::StatusOr<pb::JobStatus> cancel_job(uint32_t job);

 private:
  absl::StatusOr<pb::ClientReply> call_once(pb::ClientRequest& request, const Payload& payload, TimeUs timeout_us);
  absl::Status exchange_frames(const pb::ClientRequest& request, const Payload& payload, TimeUs timeout_us,
                               pb::ClientReply* reply);
  absl::Status connect_once();
  absl::Status receive_leader_reply(TimeUs timeout_us, pb::ClientReply* reply);
  absl::Status describe_failure(const absl::Status& cause) const;

  Access access_;
  TimeUs next_reload_us_ = get_time_us() + kAccessReloadIntervalUs;
  Leader leader_;                 // Of the last connection. A single scheduler has term=0.
  bool can_group_elect_ = false;  // At the last search, which found no leader.
  TlsContext tls_;
  ProgressObserver observer_;
  uint64_t cluster_id_ = 0;
  pb::JobToken job_token_;  // From the last job status, so that no request reaches another job with that number.
  std::unique_ptr<BlockingConnection> connection_;
};

}  // namespace handoff
