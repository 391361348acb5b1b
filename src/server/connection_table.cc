#include "server/connection_table.h"

#include "base/log.h"
#include "protocol/ids.h"
#include "server/frame_prefix.h"

namespace handoff {
namespace {

constexpr size_t kArenaBlockBytes = 256 << 10;

absl::Status check_submit(const pb::ClientRequest& request) {
  if (request.protocol_version() != kProtocolVersion) {
    return absl::InvalidArgumentError(fmt::format("the client has protocol_version={}, and the scheduler has {}",
                                                  request.protocol_version(), kProtocolVersion));
  }
  if (request.submit().graph_bytes() > ConnectionTable::kMaxGraphBytes) {
    return absl::InvalidArgumentError(fmt::format("graph_bytes={} exceeds the limit of {}",
                                                  request.submit().graph_bytes(), ConnectionTable::kMaxGraphBytes));
  }
  return absl::OkStatus();
}

}  // namespace

ConnectionTable::ConnectionTable(ConnectionHandler* handler, uint64_t cluster_id)
    : handler_(handler),
      cluster_id_(cluster_id),
      arena_block_(kArenaBlockBytes),
      arena_(arena_block_.data(), arena_block_.size()) {}

void ConnectionTable::add_connection(std::shared_ptr<Connection> connection) {
  if (connection->get_role() != PeerRole::kWorker && connection->get_role() != PeerRole::kClient) return;
  const ConnectionId id = ++last_id_;
  ConnectionCallbacks callbacks;
  if (connection->get_role() == PeerRole::kWorker) {
    callbacks.on_frame = [this, id](std::string_view frame) { route_worker_frame(id, frame); };
    callbacks.on_closed = [this, id](const absl::Status&) { reports_.push_back({id}); };
  } else {
    callbacks.on_frame = [this, id](std::string_view frame) { handle_frame(id, frame); };
    callbacks.on_closed = [this, id](const absl::Status&) { remove_connection(id); };
  }
  connection->set_callbacks(std::move(callbacks));
  peers_[id].connection = std::move(connection);
}

void ConnectionTable::process_backlog(TimeUs deadline_us) {
  while (has_backlog()) {
    const bool is_hello = !hellos_.empty();
    std::deque<WorkerInput>& queue = is_hello ? hellos_ : reports_;
    const WorkerInput& input = queue.front();
    if (input.frame) {
      backlog_bytes_ -= input.frame->size();
      // A worker whose Hello has timed out sends another one, and handling both would prolong the overload.
      if (!is_hello || is_connection_open(input.id)) handle_frame(input.id, *input.frame);
    } else {
      remove_connection(input.id);
    }
    queue.pop_front();
    if (get_time_us() > deadline_us) return;
  }
}

void ConnectionTable::stop_receiving(ConnectionId id) {
  if (const auto entry = peers_.find(id); entry != peers_.end()) entry->second.is_receiving = false;
}

void ConnectionTable::queue_frame(OutgoingFrame frame) {
  const auto entry = peers_.find(frame.connection);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  if (const size_t queued_bytes = peer.connection->get_queued_bytes() + peer.unflushed_bytes;
      queued_bytes > kMaxQueuedBytes) {
    log_warning("closing the connection from {}: queued_bytes={} exceeds the limit of {}",
                format_address(peer.connection->get_peer_address()), queued_bytes, kMaxQueuedBytes);
    remove_connection(frame.connection);
    return;
  }
  sent_bytes_ += frame.payload.size();
  peer.unflushed_bytes += frame.payload.size();
  peer.unflushed_frames.push_back(std::move(frame.payload));
  if (frame.close) {
    merge_unflushed_frames(peer);
    peer.connection->close_after_flush();
    peers_.erase(entry);
  } else if (peer.connection->get_role() == PeerRole::kClient) {
    peer.is_reply_pending = false;
    merge_unflushed_frames(peer);
    peer.connection->flush();
  } else if (peer.unflushed_frames.size() == 1) {
    unflushed_.emplace_back(get_time_us(), frame.connection);
  }
}

// The concatenation of serialized frames parses as one frame with all their messages, which the worker answers once.
void ConnectionTable::merge_unflushed_frames(Peer& peer) {
  if (peer.unflushed_bytes > 0) {
    char* destination = peer.connection->allocate_frame(std::exchange(peer.unflushed_bytes, 0)).data();
    for (const std::string& payload : peer.unflushed_frames) destination += payload.copy(destination, payload.size());
  }
  peer.unflushed_frames.clear();
}

void ConnectionTable::send_client_error(ConnectionId id, std::string_view message) {
  const auto entry = peers_.find(id);
  if (entry == peers_.end()) return;
  pb::ClientReply reply;
  reply.set_error(std::string(message));
  reply.set_cluster_id(cluster_id_);
  entry->second.is_reply_pending = false;
  entry->second.connection->send_message(reply);
}

void ConnectionTable::flush_connections(TimeUs queued_by_us, TimeUs deadline_us) {
  while (!unflushed_.empty() && unflushed_.front().first <= queued_by_us) {
    const auto entry = peers_.find(unflushed_.front().second);
    unflushed_.pop_front();
    if (entry == peers_.end()) continue;
    merge_unflushed_frames(entry->second);
    entry->second.connection->flush();
    if (get_time_us() > deadline_us) return;
  }
}

bool ConnectionTable::is_connection_open(ConnectionId id) const {
  const auto entry = peers_.find(id);
  return entry != peers_.end() && entry->second.connection->is_open();
}

void ConnectionTable::route_worker_frame(ConnectionId id, std::string_view frame) {
  const FramePrefix prefix = read_frame_prefix(frame);
  if (prefix.field_number == pb::WorkerMessage::kHelloFieldNumber) {
    backlog_bytes_ += frame.size();
    return hellos_.push_back({id, std::string(frame), get_time_us()});
  }
  std::string reports(frame);
  if (prefix.field_number == pb::WorkerMessage::kHeartbeatFieldNumber) {
    handle_frame(id, frame.substr(0, prefix.end_offset));
    if (prefix.end_offset == frame.size()) return;
    reports.erase(prefix.message_offset, prefix.end_offset - prefix.message_offset);
  }
  backlog_bytes_ += reports.size();
  reports_.push_back({id, std::move(reports)});
}

void ConnectionTable::handle_frame(ConnectionId id, std::string_view frame) {
  const auto entry = peers_.find(id);
  if (entry == peers_.end() || !entry->second.is_receiving) return;
  Peer& peer = entry->second;
  received_bytes_ += frame.size();
  if (peer.is_reply_pending) {
    log_warning("closing the connection from {}: it sent a request before the reply to its previous one",
                format_address(peer.connection->get_peer_address()));
    return remove_connection(id);
  }
  const std::shared_ptr<Connection> connection = peer.connection;
  const bool is_worker = connection->get_role() == PeerRole::kWorker;
  const absl::Status status = is_worker     ? receive_worker_frame(id, frame)
                              : peer.submit ? receive_graph_bytes(id, peer, frame)
                                            : receive_client_request(id, peer, frame);
  if (status.ok()) return;
  log_warning("closing the connection from {}: {}", format_address(connection->get_peer_address()),
              get_message(status));
  if (!is_worker) send_client_error(id, get_message(status));
  connection->close_after_flush();
  remove_connection(id);
}

absl::Status ConnectionTable::receive_worker_frame(ConnectionId id, std::string_view frame) {
  auto* message = google::protobuf::Arena::CreateMessage<pb::WorkerFrame>(&arena_);
  const bool is_valid = message->ParseFromArray(frame.data(), frame.size());
  if (is_valid) handler_->handle_worker_frame(id, *message);
  arena_.Reset();
  return is_valid ? absl::OkStatus()
                  : absl::InvalidArgumentError(fmt::format("a frame of size={} is no WorkerFrame", frame.size()));
}

absl::Status ConnectionTable::receive_client_request(ConnectionId id, Peer& peer, std::string_view frame) {
  pb::ClientRequest request;
  if (!request.ParseFromArray(frame.data(), frame.size())) {
    return absl::InvalidArgumentError(fmt::format("a frame of size={} is no ClientRequest", frame.size()));
  }
  if (!request.has_submit()) {
    peer.is_reply_pending = true;
    handler_->handle_client_request(id, request);
    return absl::OkStatus();
  }
  HANDOFF_RETURN_IF_ERROR(check_submit(request));
  peer.submit = request.submit();
  peer.graph_bytes.reserve(peer.submit->graph_bytes());
  return receive_graph_bytes(id, peer, {});
}

absl::Status ConnectionTable::receive_graph_bytes(ConnectionId id, Peer& peer, std::string_view frame) {
  if (peer.graph_bytes.size() + frame.size() > peer.submit->graph_bytes()) {
    return absl::InvalidArgumentError(
        fmt::format("the graph is longer than graph_bytes={}", peer.submit->graph_bytes()));
  }
  peer.graph_bytes.append(frame);
  if (peer.graph_bytes.size() == peer.submit->graph_bytes()) {
    peer.is_reply_pending = true;
    handler_->handle_graph(id, std::exchange(peer.submit, std::nullopt)->token(), std::exchange(peer.graph_bytes, {}));
  }
  return absl::OkStatus();
}

void ConnectionTable::remove_connection(ConnectionId id) {
  const auto entry = peers_.extract(id);
  if (entry && entry.mapped().is_receiving) handler_->handle_disconnect(id);
}

}  // namespace handoff
