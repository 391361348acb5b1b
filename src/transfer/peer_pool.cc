#include "transfer/peer_pool.h"

#include <asio/post.hpp>

#include "base/units.h"

namespace handoff {
namespace {

constexpr TimeUs kIdleTimeoutUs = 120 * kSecond;
constexpr int kChecksPerSilenceTimeout = 20;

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
    connect_peer(position->second);
  } else if (position->second.streams.empty()) {
    position->second.is_unconfirmed = true;
    position->second.silence = {};
  }
  Peer& peer = position->second;
  do {
    ++last_stream_id_;
  } while (last_stream_id_ == 0 || !stream_peers_.emplace(last_stream_id_, &peer).second);
  queue_data_message(*peer.connection, last_stream_id_, request);
  peer.streams.emplace(last_stream_id_, Stream{std::move(request), std::move(callbacks)});
  schedule_flush(peer);
  return last_stream_id_;
}

void PeerPool::cancel_stream(StreamId id) {
  const auto position = stream_peers_.find(id);
  if (position == stream_peers_.end()) return;
  if (Peer* const peer = position->second; peer != nullptr) {
    pb::DataMessage message;
    message.mutable_cancel();
    queue_data_message(*peer->connection, id, std::move(message));
    schedule_flush(*peer);
    remove_stream(*peer, id);
  } else {
    stream_peers_.erase(position);
  }
}

void PeerPool::connect_peer(Peer& peer) {
  peer.is_unconfirmed = false;
  peer.silence = {};
  peer.connection =
      Connection::connect_to_any(io_context_, tls_, peer.addresses, PeerRole::kData,
                                 {.on_frame = [this, &peer](std::string_view frame) { handle_frame(peer, frame); },
                                  .on_closed = [this, &peer](const absl::Status& cause) { handle_close(peer, cause); }},
                                 make_data_connection_options(options_.allow_plaintext));
}

void PeerPool::schedule_flush(Peer& peer) {
  if (std::exchange(peer.is_flush_scheduled, true)) return;
  asio::post(io_context_, [this, name = peer.name] {
    if (const auto position = peers_.find(name); position != peers_.end()) {
      position->second.is_flush_scheduled = false;
      position->second.connection->flush();
    }
  });
}

void PeerPool::handle_frame(Peer& peer, std::string_view bytes) {
  peer.is_unconfirmed = false;
  const absl::StatusOr<DataFrame> frame = parse_data_frame(bytes);
  if (!frame.ok()) return fail_peer(peer, frame.status());
  const auto position = peer.streams.find(frame->stream);
  if (position == peer.streams.end()) return;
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
  if (!peer.is_unconfirmed || peer.streams.empty()) return fail_peer(peer, cause);
  // The peer may have restarted while the connection was idle. No stream has received anything, so all are repeated.
  connect_peer(peer);
  for (const auto& [id, stream] : peer.streams) queue_data_message(*peer.connection, id, stream.request);
  schedule_flush(peer);
}

void PeerPool::fail_peer(Peer& peer, const absl::Status& cause) {
  const absl::Status status = absl::UnavailableError(add_context(cause, peer.name).message());
  const std::map<StreamId, Stream> streams = std::move(peer.streams);
  peers_.erase(peers_.find(peer.name));
  // One stream's on_end may cancel another, which then has no peer.
  for (const auto& [id, stream] : streams) stream_peers_.at(id) = nullptr;
  for (const auto& [id, stream] : streams) {
    if (stream_peers_.erase(id) > 0) stream.callbacks.on_end(status);
  }
}

StreamCallbacks PeerPool::remove_stream(Peer& peer, StreamId id) {
  stream_peers_.erase(id);
  peer.idle_since_us = get_time_us();
  return std::move(peer.streams.extract(id).mapped().callbacks);
}

void PeerPool::close_idle_peers() {
  std::vector<Peer*> idle_peers;
  for (auto& [name, peer] : peers_) {
    if (peer.streams.empty()) idle_peers.push_back(&peer);
  }
  std::ranges::sort(idle_peers, std::greater(), &Peer::idle_since_us);
  const TimeUs now_us = get_time_us();
  for (size_t index = 0; Peer* const peer : idle_peers) {
    if (index++ >= options_.max_idle_connection_count || now_us - peer->idle_since_us > kIdleTimeoutUs) {
      peers_.erase(peers_.find(peer->name));
    }
  }
}

void PeerPool::check_peers() {
  close_idle_peers();
  std::vector<Peer*> silent_peers;
  for (auto& [name, peer] : peers_) {
    if (!peer.streams.empty() &&
        peer.silence.add_interval(*peer.connection, check_interval_us_) >= options_.silence_timeout_us) {
      silent_peers.push_back(&peer);
    }
  }
  for (Peer* const peer : silent_peers) {
    fail_peer(*peer, absl::UnavailableError("no data for " + format_duration(options_.silence_timeout_us)));
  }
}

}  // namespace handoff
