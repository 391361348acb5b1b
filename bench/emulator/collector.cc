#include "collector.h"

#include <thread>

#include "base/log.h"
#include "discovery/member_watcher.h"
#include "net/blocking_connection.h"
#include "protocol/client.pb.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

constexpr TimeUs kTimeoutUs = 10 * kSecond;
constexpr std::chrono::milliseconds kPollInterval(100);

absl::StatusOr<pb::ClientReply> exchange_messages(BlockingConnection& connection, pb::ClientRequest request) {
  request.set_protocol_version(kProtocolVersion);
  HANDOFF_RETURN_IF_ERROR(connection.send_message(request, kTimeoutUs));
  pb::ClientReply reply;
  HANDOFF_RETURN_IF_ERROR(connection.receive_message(&reply, kTimeoutUs));
  return reply;
}

absl::Status confirm_results(BlockingConnection& connection, JobId job) {
  pb::ClientRequest request;
  pb::CollectRequest& collect = *request.mutable_collect();
  collect.set_job(job);
  collect.set_max_count(1000);
  do {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, exchange_messages(connection, request));
    collect.clear_delivered();
    for (const pb::ObjectLocation& location : reply.locations()) *collect.add_delivered() = location.id();
  } while (!collect.delivered().empty());
  return absl::OkStatus();
}

absl::Status collect_until_error(const std::stop_token& stop_token, const Fleet& fleet) {
  HANDOFF_ASSIGN_OR_RETURN(const Leader leader, find_leader(fleet.tls, fleet.access, kTimeoutUs));
  HANDOFF_ASSIGN_OR_RETURN(const auto connection,
                           BlockingConnection::connect(fleet.tls, leader.address, PeerRole::kClient, kTimeoutUs));
  pb::ClientRequest request;
  request.mutable_jobs();
  while (!stop_token.stop_requested()) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, exchange_messages(*connection, request));
    for (const pb::JobStatus& job : reply.jobs()) {
      if (job.state() == "running" || job.state() == "collecting") {
        HANDOFF_RETURN_IF_ERROR(confirm_results(*connection, job.id()));
      }
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return absl::OkStatus();
}

}  // namespace

void run_emulated_collector(std::stop_token stop_token, const Fleet& fleet) {
  while (!stop_token.stop_requested()) {
    log_debug("the collector has disconnected: {}", collect_until_error(stop_token, fleet).ToString());
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace handoff
