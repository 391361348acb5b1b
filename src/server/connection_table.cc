#include "server/connection_table.h"

#include "base/log.h"
#include "base/populate.h"
#include "protocol/client.pb.h"
#include "protocol/ids.h"
#include "protocol/worker.pb.h"
#include "server/frame_prefix.h"

namespace handoff {
namespace {

// Sets the message of `input`.
template <typename Message>
absl::Status parse_message(std::string_view frame, Input& input) {
  // One block holds the parsed form of a typical frame.
  google::protobuf::ArenaOptions options;
  options.max_block_size = size_t{256} << 10;
  options.start_block_size = std::min(512 + 6 * frame.size(), options.max_block_size);
  input.arena = std::make_unique<google::protobuf::Arena>(options);
  Message* const message = google::protobuf::Arena::CreateMessage<Message>(input.arena.get());
  input.message = message;
  if (message->ParseFromArray(frame.data(), static_cast<int>(frame.size()))) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("a frame of size={} is no {}", frame.size(), Message::descriptor()->name()));
}

Input make_hello_input(ConnectionId id, const pb::WorkerFrame& frame, std::string_view bytes) {
  Input input{Input::Kind::kHello, id, std::make_unique<google::protobuf::Arena>()};
  const pb::Hello& hello = frame.messages(0).hello();
  auto* const identity = google::protobuf::Arena::CreateMessage<pb::Hello>(input.arena.get());
  identity->set_cluster_id(hello.cluster_id());
  identity->set_journal_position(hello.journal_position());
  identity->set_worker_id(hello.worker_id());
  identity->set_incarnation(hello.incarnation());
  identity->set_sent_at_us(hello.sent_at_us());
  *identity->mutable_job_tokens() = hello.job_tokens();
  input.message = identity;
  input.bytes = bytes;
  return input;
}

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

void ConnectionTable::add_connection(ConnectionId id, std::shared_ptr<Connection> connection) {
  connection->set_callbacks({.on_frame = [this, id](std::string_view frame) { handle_frame(id, frame); },
                             .on_closed = [this, id](const absl::Status&) { remove_connection(id); }});
  peers_[id].connection = std::move(connection);
  connection_count_ = peers_.size();
  inbox_.add_input({Input::Kind::kOpened, id});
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
    remove_connection(frame.connection);
  } else if (peer.connection->get_role() == PeerRole::kClient) {
    peer.is_reply_pending = false;
    merge_unflushed_frames(peer);
    peer.connection->flush();
  } else if (peer.unflushed_frames.size() == 1) {
    unflushed_ids_.push_back(frame.connection);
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
  pb::ClientReply reply;
  reply.set_error(std::string(message));
  reply.set_cluster_id(cluster_id_);
  queue_frame({id, reply.SerializeAsString()});
}

void ConnectionTable::flush_connections() {
  for (const ConnectionId id : std::exchange(unflushed_ids_, {})) {
    const auto entry = peers_.find(id);
    if (entry == peers_.end()) continue;
    merge_unflushed_frames(entry->second);
    entry->second.connection->flush();
  }
}

void ConnectionTable::handle_frame(ConnectionId id, std::string_view frame) {
  const auto entry = peers_.find(id);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  received_bytes_ += frame.size();
  if (peer.is_reply_pending) {
    log_warning("closing the connection from {}: it sent a request before the reply to its previous one",
                format_address(peer.connection->get_peer_address()));
    return remove_connection(id);
  }
  const bool is_worker = peer.connection->get_role() == PeerRole::kWorker;
  const absl::Status status = is_worker     ? receive_worker_frame(id, frame)
                              : peer.submit ? receive_graph_bytes(peer, frame)
                                            : receive_client_request(id, peer, frame);
  if (status.ok()) return;
  log_warning("closing the connection from {}: {}", format_address(peer.connection->get_peer_address()),
              get_message(status));
  if (!is_worker) send_client_error(id, get_message(status));
  queue_frame({.connection = id, .close = true});
}

absl::Status ConnectionTable::receive_worker_frame(ConnectionId id, std::string_view frame) {
  const FramePrefix prefix = read_frame_prefix(frame);
  if (prefix.field_number == pb::WorkerMessage::kHelloFieldNumber) {
    return add_worker_input(Input::Kind::kHello, id, frame);
  }
  if (prefix.field_number != pb::WorkerMessage::kHeartbeatFieldNumber) {
    return add_worker_input(Input::Kind::kReports, id, frame);
  }
  HANDOFF_RETURN_IF_ERROR(add_worker_input(Input::Kind::kHeartbeat, id, frame.substr(0, prefix.end_offset)));
  if (prefix.end_offset == frame.size()) return absl::OkStatus();
  return add_worker_input(Input::Kind::kReports, id,
                          std::string(frame).erase(prefix.message_offset, prefix.end_offset - prefix.message_offset));
}

absl::Status ConnectionTable::add_worker_input(Input::Kind kind, ConnectionId id, std::string_view frame) {
  Input input{kind, id};
  HANDOFF_RETURN_IF_ERROR(parse_message<pb::WorkerFrame>(frame, input));
  if (kind == Input::Kind::kHello) input = make_hello_input(id, input.get_message<pb::WorkerFrame>(), frame);
  inbox_.add_input(std::move(input));
  return absl::OkStatus();
}

absl::Status ConnectionTable::receive_client_request(ConnectionId id, Peer& peer, std::string_view frame) {
  Input input{Input::Kind::kRequest, id};
  HANDOFF_RETURN_IF_ERROR(parse_message<pb::ClientRequest>(frame, input));
  const auto& request = input.get_message<pb::ClientRequest>();
  if (!request.has_submit()) {
    peer.is_reply_pending = true;
    inbox_.add_input(std::move(input));
    return absl::OkStatus();
  }
  HANDOFF_RETURN_IF_ERROR(check_submit(request));
  input.kind = Input::Kind::kSubmit;
  reserve_huge_pages(input.bytes, request.submit().graph_bytes());
  peer.submit = std::move(input);
  return receive_graph_bytes(peer, {});
}

absl::Status ConnectionTable::receive_graph_bytes(Peer& peer, std::string_view frame) {
  const uint64_t graph_bytes = peer.submit->get_message<pb::ClientRequest>().submit().graph_bytes();
  std::string& graph = peer.submit->bytes;
  if (graph.size() + frame.size() > graph_bytes) {
    return absl::InvalidArgumentError(fmt::format("the graph is longer than graph_bytes={}", graph_bytes));
  }
  graph.append(frame);
  if (graph.size() == graph_bytes) {
    peer.is_reply_pending = true;
    inbox_.add_input(*std::exchange(peer.submit, std::nullopt));
  }
  return absl::OkStatus();
}

void ConnectionTable::remove_connection(ConnectionId id) {
  const auto entry = peers_.extract(id);
  if (!entry) return;
  connection_count_ = peers_.size();
  const bool is_worker = entry.mapped().connection->get_role() == PeerRole::kWorker;
  inbox_.add_input({is_worker ? Input::Kind::kWorkerClosed : Input::Kind::kClientClosed, id});
}

}  // namespace handoff
