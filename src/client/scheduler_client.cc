#include "client/scheduler_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/units.h"
#include "discovery/access_reloader.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

constexpr TimeUs kConnectTimeoutUs = 5 * kSecond;
constexpr TimeUs kSingleCallTimeoutUs = 10 * kSecond;
// Longer, because a submit of a large graph is repeated from its first byte.
constexpr TimeUs kSubmitTimeoutUs = 60 * kSecond;
constexpr TimeUs kElectionTimeoutUs = 8 * kSecond;
// Overloaded members may need many elections, and replace a generation that does not advance after up to 30 s.
constexpr TimeUs kFailoverTimeoutUs = 60 * kSecond;
// A vanished leader closes no connection, so a client that waits asks the members this often who leads.
constexpr TimeUs kLeaderCheckIntervalUs = kSecond;
// A group answers a submit only after it has copied the graph to a second member.
constexpr int64_t kMinReplicationBytesPerSecond = 1 << 20;
constexpr size_t kPayloadFrameBytes = 1 << 20;
// A handshake that was damaged in transit fails like one with another secret.
constexpr int kMaxRejectionCount = 3;

// The delay is a fraction of the outage so far, so a scheduler that returns quickly is noticed quickly.
void sleep_before_retry(TimeUs outage_us) {
  std::this_thread::sleep_for(std::chrono::microseconds(std::clamp(outage_us / 8, kMillisecond, 500 * kMillisecond)));
}

}  // namespace

bool is_job_held(const pb::JobStatus& status) { return status.state() == "held"; }

bool has_job_ended(const pb::JobStatus& status) {
  return is_job_held(status) || status.state() == "finished" || status.state() == "failed" ||
         status.state() == "cancelled";
}

SchedulerClient::SchedulerClient(const Access& access, ProgressObserver observer)
    : access_(access), tls_(access.secret), observer_(std::move(observer)) {}

SchedulerClient::SchedulerClient(const SchedulerClient& other)
    : access_(other.access_),
      tls_(other.tls_),
      observer_(other.observer_),
      cluster_id_(other.cluster_id_),
      job_token_(other.job_token_) {}

absl::Status SchedulerClient::describe_failure(const absl::Status& cause) const {
  const std::string addresses = format_addresses(access_.schedulers);
  if (absl::IsUnauthenticated(cause)) {
    return absl::UnauthenticatedError(
        fmt::format("the scheduler at {} rejected the secret of the access file", addresses));
  }
  return absl::UnavailableError(fmt::format("cannot reach the scheduler at {}: {}", addresses, get_message(cause)));
}

absl::Status SchedulerClient::connect_once() {
  if (get_time_us() >= next_reload_us_) {
    next_reload_us_ = get_time_us() + kAccessReloadIntervalUs;
    // A copy of this client may have replaced the shared key, so the file is not compared with access_.secret.
    if (Access access = reload_rejected_access(access_); tls_.has_secret(access.secret)) access_ = std::move(access);
  }
  leader_ = {};
  can_group_elect_ = false;
  HANDOFF_ASSIGN_OR_RETURN(leader_, find_leader(tls_, access_, kElectionTimeoutUs, &can_group_elect_));
  HANDOFF_ASSIGN_OR_RETURN(connection_,
                           BlockingConnection::connect(tls_, leader_.address, PeerRole::kClient, kConnectTimeoutUs));
  return absl::OkStatus();
}

absl::Status SchedulerClient::connect(TimeUs retry_duration_us) {
  const TimeUs start_us = get_time_us();
  int rejection_count = 0;
  while (connection_ == nullptr) {
    const absl::Status status = connect_once();
    if (status.ok()) break;
    if (absl::IsUnauthenticated(status) && ++rejection_count < kMaxRejectionCount) {
      access_ = reload_rejected_access(access_);
      tls_.replace_secret(access_.secret);
      continue;
    }
    const TimeUs outage_us = get_time_us() - start_us;
    if (can_group_elect_ && retry_duration_us > 0) retry_duration_us = std::max(retry_duration_us, kFailoverTimeoutUs);
    if (absl::IsUnauthenticated(status) || outage_us >= retry_duration_us) return describe_failure(status);
    sleep_before_retry(outage_us);
  }
  return absl::OkStatus();
}

absl::Status SchedulerClient::exchange_frames(const pb::ClientRequest& request, const Payload& payload,
                                              TimeUs timeout_us, pb::ClientReply* reply) {
  const TimeUs send_timeout_us = access_.is_group() ? kSingleCallTimeoutUs : timeout_us;
  HANDOFF_RETURN_IF_ERROR(connection_->send_message(request, send_timeout_us));
  absl::Status status;
  std::string frame;
  uint64_t remaining_bytes = payload.size_bytes;
  payload.produce_parts([&](std::string_view part) {
    while (!part.empty() && status.ok()) {
      const std::string_view bytes = part.substr(0, kPayloadFrameBytes - frame.size());
      part.remove_prefix(bytes.size());
      remaining_bytes -= bytes.size();
      if (frame.append(bytes).size() < kPayloadFrameBytes && remaining_bytes > 0) continue;
      status = connection_->send_frame(frame, send_timeout_us);
      frame.clear();
    }
  });
  HANDOFF_RETURN_IF_ERROR(status);
  if (!access_.is_group()) return connection_->receive_message(reply, timeout_us);
  return receive_leader_reply(
      timeout_us + static_cast<int64_t>(payload.size_bytes) / kMinReplicationBytesPerSecond * kSecond, reply);
}

absl::Status SchedulerClient::receive_leader_reply(TimeUs timeout_us, pb::ClientReply* reply) {
  for (const TimeUs deadline_us = get_time_us() + timeout_us; get_time_us() < deadline_us;) {
    const absl::Status status = connection_->receive_message(reply, kLeaderCheckIntervalUs);
    if (!absl::IsDeadlineExceeded(status)) return status;
    const absl::StatusOr<Leader> leader = find_leader(tls_, access_, kLeaderCheckIntervalUs);
    if (leader.ok() && leader->term > leader_.term) return absl::UnavailableError("the group has a new leader");
  }
  return absl::DeadlineExceededError(fmt::format("no response within {}", format_duration(timeout_us)));
}

absl::StatusOr<pb::ClientReply> SchedulerClient::call_once(pb::ClientRequest& request, const Payload& payload,
                                                           TimeUs timeout_us) {
  HANDOFF_RETURN_IF_ERROR(connect());
  request.set_protocol_version(kProtocolVersion);
  request.set_cluster_id(cluster_id_);
  *request.mutable_job_token() = job_token_;
  pb::ClientReply reply;
  if (const absl::Status status = exchange_frames(request, payload, timeout_us, &reply); !status.ok()) {
    connection_.reset();
    return describe_failure(status);
  }
  if (cluster_id_ != 0 && reply.cluster_id() != 0 && reply.cluster_id() != cluster_id_) {
    return absl::FailedPreconditionError(
        fmt::format("the scheduler at {} now has cluster_id={:016x} instead of {:016x}: it was started with another "
                    "--state-directory, which does not have this job",
                    format_address(leader_.address), reply.cluster_id(), cluster_id_));
  }
  if (!reply.error().empty()) return absl::InvalidArgumentError(reply.error());
  cluster_id_ = reply.cluster_id();
  if (reply.has_job_status()) {
    job_token_.set_job(reply.job_status().id());
    job_token_.set_token(reply.job_status().token());
  }
  return reply;
}

absl::StatusOr<pb::ClientReply> SchedulerClient::call(pb::ClientRequest request) {
  const TimeUs start_us = get_time_us();
  while (true) {
    absl::StatusOr<pb::ClientReply> reply = call_once(request, {}, kSingleCallTimeoutUs);
    // A term means that the last search found a leader, which has then failed.
    const bool is_failover = absl::IsUnavailable(reply.status()) && (leader_.term != 0 || can_group_elect_);
    if (!is_failover || get_time_us() - start_us > kFailoverTimeoutUs) return reply;
    sleep_before_retry(get_time_us() - start_us);
  }
}

absl::StatusOr<pb::ClientReply> SchedulerClient::call_until_answered(pb::ClientRequest request,
                                                                     const std::stop_token& stop,
                                                                     const Payload& payload) {
  TimeUs outage_start_us = 0;
  while (true) {
    auto reply = call_once(request, payload, payload.size_bytes == 0 ? kSingleCallTimeoutUs : kSubmitTimeoutUs);
    if (reply.ok() && outage_start_us != 0) observer_.on_notice("the scheduler answers again");
    if (!absl::IsUnavailable(reply.status()) || stop.stop_requested()) return reply;
    if (outage_start_us == 0) {
      outage_start_us = get_time_us();
      observer_.on_notice(fmt::format("{}; retrying", get_message(reply.status())));
    }
    sleep_before_retry(get_time_us() - outage_start_us);
  }
}

absl::StatusOr<pb::JobStatus> SchedulerClient::poll_status(uint32_t job, uint32_t wait_ms) {
  pb::ClientRequest request;
  request.mutable_status()->set_job(job);
  request.mutable_status()->set_wait_ms(wait_ms);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, call_until_answered(request));
  observer_.on_status(reply.job_status());
  return reply.job_status();
}

absl::StatusOr<pb::JobStatus> SchedulerClient::wait_for_job(uint32_t job) {
  while (true) {
    absl::StatusOr<pb::JobStatus> status = poll_status(job, kLongPollMs);
    if (!status.ok() || has_job_ended(*status)) return status;
  }
}

absl::StatusOr<pb::JobStatus> SchedulerClient::cancel_job(uint32_t job) {
  pb::ClientRequest request;
  request.mutable_cancel()->set_job(job);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, call(request));
  return reply.job_status();
}

}  // namespace handoff
