#include "transfer/peer_pool.h"

#include <asio/post.hpp>

#include "base/shortage.h"
#include "base/units.h"

namespace handoff {
namespace {

constexpr TimeUs kIdleTimeoutUs = 120 * kSecond;
constexpr int kChecksPerSilenceTimeout = 20;
// The open streams may wait for a relay that waits for this pool, so after this time a peer may exceed the budget.
constexpr TimeUs kMaxBudgetWaitUs = kSecond;

}  // namespace

PeerPool::PeerPool(asio::io_context& io_context, const TlsContext& tls, const DataPortOptions& options)
    : io_context_(io_context),
      tls_(tls),
      options_(options),
      check_interval_us_(std::min(options.silence_timeout_us / kChecksPerSilenceTimeout, 250 * kMillisecond)),
      timer_(io_context, check_interval_us_, [this] { check_peers(); }) {}

absl::StatusOr<StreamId> PeerPool::open_stream(const std::string& address, pb::DataMessage request,
                                               StreamCallbacks callbacks) {
  auto position = peers_.find(address);
  if (position == peers_.end()) {
    absl::StatusOr<std::vector<Address>> parsed = parse_address_list(address);
    if (!parsed.ok()) return absl::UnavailableError(parsed.status().message());
    position = peers_.emplace(address, Peer{.name = address, .addresses = *std::move(parsed)}).first;
    defer_connection(position->second);
  } else if (position->second.streams.empty()) {
    position->second.silence = {};
  }
  Peer& peer = position->second;
  do {
    ++last_stream_id_;
  } while (last_stream_id_ == 0 || !stream_peers_.emplace(last_stream_id_, &peer).second);
  if (peer.connection) queue_data_message(*peer.connection, last_stream_id_, request);
  peer.streams.emplace(last_stream_id_, Stream{std::move(request), std::move(callbacks)});
  if (peer.connection) {
    schedule_flush(peer);
  } else if (peers_.size() <= options_.connection_budget) {
    connect_waiting_peers();
  } else {
    schedule_waiting_peers();  // A callback, which may be the caller, must not close other peers.
  }
  return last_stream_id_;
}

void PeerPool::cancel_stream(StreamId id) {
  const auto position = stream_peers_.find(id);
  if (position == stream_peers_.end()) return;
  if (Peer* const peer = position->second; peer != nullptr) {
    if (peer->connection) {
      pb::DataMessage message;
      message.mutable_cancel();
      queue_data_message(*peer->connection, id, std::move(message));
      schedule_flush(*peer);
    }
    remove_stream(*peer, id);
  } else {
    stream_peers_.erase(position);
  }
}

void PeerPool::connect_peer(Peer& peer) {
  peer.has_ended_stream = false;
  peer.silence = {};
  peer.connection =
      Connection::connect_to_any(io_context_, tls_, peer.addresses, PeerRole::kData,
                                 {.on_frame = [this, &peer](std::string_view frame) { handle_frame(peer, frame); },
                                  .on_closed = [this, &peer](const absl::Status& cause) { handle_close(peer, cause); }},
                                 make_data_connection_options(options_.allow_plaintext));
  for (const auto& [id, stream] : peer.streams) queue_data_message(*peer.connection, id, stream.request);
  schedule_flush(peer);
}

void PeerPool::defer_connection(Peer& peer) {
  peer.connection = nullptr;
  peer.waiting_since_us = get_time_us();
  waiting_names_.push_back(peer.name);
}

void PeerPool::connect_waiting_peers() {
  while (!waiting_names_.empty() && get_time_us() >= next_connect_us_) {
    Peer& peer = peers_.at(waiting_names_.front());
    if (!peer.streams.empty() && peers_.size() - waiting_names_.size() >= options_.connection_budget) {
      const std::vector<Peer*> idle_peers = list_idle_peers();
      if (idle_peers.empty()) return;
      peers_.erase(peers_.find(idle_peers.back()->name));
    }
    connect_first_waiting_peer();
  }
}

void PeerPool::connect_first_waiting_peer() {
  const auto position = peers_.find(waiting_names_.front());
  waiting_names_.pop_front();
  if (position->second.streams.empty()) {
    peers_.erase(position);
  } else {
    connect_peer(position->second);
  }
}

void PeerPool::schedule_flush(Peer& peer) {
  if (std::exchange(peer.is_flush_scheduled, true)) return;
  asio::post(io_context_, [this, name = peer.name] {
    if (const auto position = peers_.find(name); position != peers_.end()) {
      position->second.is_flush_scheduled = false;
      if (position->second.connection) position->second.connection->flush();
    }
  });
}

void PeerPool::handle_frame(Peer& peer, std::string_view bytes) {
  peer.shortage_since_us = 0;
  const absl::StatusOr<DataFrame> frame = parse_data_frame(bytes);
  if (!frame.ok()) return fail_peer(peer, frame.status());
  const auto position = peer.streams.find(frame->stream);
  if (position == peer.streams.end()) return;
  position->second.has_answer = true;
  StreamCallbacks& callbacks = position->second.callbacks;
  if (frame->is_chunk && callbacks.on_bytes) {
    if (const absl::Status status = callbacks.on_bytes(frame->chunk); !status.ok()) {
      const auto on_end = std::move(callbacks.on_end);
      cancel_stream(frame->stream);
      on_end(status);
    }
  } else if (frame->message.has_end()) {
    remove_stream(peer, frame->stream).on_end(add_context(get_end_status(frame->message.end()), peer.name));
  } else if (frame->message.kind_case() == pb::DataMessage::kPushOffset && callbacks.on_push_offset) {
    callbacks.on_push_offset(frame->message.push_offset());
  } else if (frame->message.has_send_limit() && callbacks.on_send_limit) {
    callbacks.on_send_limit(frame->message.send_limit());
  } else {
    fail_peer(peer, absl::UnavailableError("unexpected data port frame"));
  }
}

void PeerPool::handle_close(Peer& peer, const absl::Status& cause) {
  if (peer.streams.empty() ||
      std::ranges::any_of(peer.streams, [](const auto& entry) { return entry.second.has_answer; })) {
    return fail_peer(peer, cause);
  }
  // The peer may have closed the connection as idle, or restarted. No stream has received anything, so all are
  // repeated.
  if (peer.has_ended_stream) return connect_peer(peer);
  if (!is_shortage(cause)) return fail_peer(peer, cause);
  const TimeUs now_us = get_time_us();
  if (peer.shortage_since_us == 0) peer.shortage_since_us = now_us;
  if (now_us - peer.shortage_since_us >= options_.silence_timeout_us) return fail_peer(peer, cause);
  for (const Peer* const idle_peer : list_idle_peers()) peers_.erase(peers_.find(idle_peer->name));
  next_connect_us_ = now_us + check_interval_us_;
  defer_connection(peer);
}

void PeerPool::fail_peer(Peer& peer, const absl::Status& cause) {
  const absl::Status status = replace_code(add_context(cause, peer.name), absl::StatusCode::kUnavailable);
  const std::map<StreamId, Stream> streams = std::move(peer.streams);
  peers_.erase(peers_.find(peer.name));
  // One stream's on_end may cancel another, which then has no peer.
  for (const auto& [id, stream] : streams) stream_peers_.at(id) = nullptr;
  for (const auto& [id, stream] : streams) {
    if (stream_peers_.erase(id) > 0) stream.callbacks.on_end(status);
  }
  schedule_waiting_peers();
}

StreamCallbacks PeerPool::remove_stream(Peer& peer, StreamId id) {
  stream_peers_.erase(id);
  peer.idle_since_us = get_time_us();
  peer.has_ended_stream = true;
  if (peer.streams.size() == 1) schedule_waiting_peers();
  return std::move(peer.streams.extract(id).mapped().callbacks);
}

void PeerPool::schedule_waiting_peers() {
  if (!waiting_names_.empty()) asio::post(io_context_, [this] { connect_waiting_peers(); });
}

std::vector<PeerPool::Peer*> PeerPool::list_idle_peers() {
  std::vector<Peer*> idle_peers;
  for (auto& [name, peer] : peers_) {
    if (peer.connection && peer.streams.empty()) idle_peers.push_back(&peer);
  }
  std::ranges::sort(idle_peers, std::greater(), &Peer::idle_since_us);
  return idle_peers;
}

void PeerPool::close_idle_peers() {
  const TimeUs now_us = get_time_us();
  for (size_t index = 0; Peer* const peer : list_idle_peers()) {
    if (index++ >= options_.max_idle_connection_count ||
        peers_.size() - waiting_names_.size() > options_.connection_budget ||
        now_us - peer->idle_since_us > kIdleTimeoutUs) {
      peers_.erase(peers_.find(peer->name));
    }
  }
}

void PeerPool::check_peers() {
  close_idle_peers();
  connect_waiting_peers();
  if (!waiting_names_.empty() &&
      get_time_us() - peers_.at(waiting_names_.front()).waiting_since_us >= kMaxBudgetWaitUs) {
    connect_first_waiting_peer();
  }
  std::vector<Peer*> silent_peers;
  for (auto& [name, peer] : peers_) {
    if (peer.connection && !peer.streams.empty() &&
        peer.silence.add_interval(*peer.connection, check_interval_us_) >= options_.silence_timeout_us) {
      silent_peers.push_back(&peer);
    }
  }
  for (Peer* const peer : silent_peers) {
    fail_peer(*peer, absl::UnavailableError("no data for " + format_duration(options_.silence_timeout_us)));
  }
}

}  // namespace handoff
