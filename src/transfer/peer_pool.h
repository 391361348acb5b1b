#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <unordered_map>

#include "net/periodic_timer.h"
#include "transfer/data_port.h"
#include "transfer/wire.h"

namespace handoff {

// These run from the io_context. Only on_end may open or cancel streams.
struct StreamCallbacks {
  std::function<absl::Status(std::string_view bytes)> on_bytes;  // An error cancels the stream and goes to on_end.
  std::function<void(const absl::Status& status)> on_end;
  std::function<void(uint64_t offset)> on_push_offset;
  std::function<void(uint64_t offset)> on_send_limit;
};

// The connecting side of data port connections: one connection for each address, with any number of streams.
// Not thread-safe. The io_context must not run after the pool is destroyed.
class PeerPool {
 public:
  PeerPool(asio::io_context& io_context, const TlsContext& tls, const DataPortOptions& options);

  // Requests that are opened in one turn of the event loop leave together. Fails only on a malformed `address`.
  absl::StatusOr<StreamId> open_stream(const std::string& address, pb::DataMessage request, StreamCallbacks callbacks);
  // No callback runs afterwards. Ignores a stream that has ended.
  void cancel_stream(StreamId id);
  // Requires a stream that has had a callback and has not ended.
  Connection& get_connection(StreamId id) const { return *stream_peers_.at(id)->connection; }
  // Closes the idle connections that have timed out or exceed `max_idle_connection_count`. A timer also calls it.
  void close_idle_peers();

 private:
  struct Stream {
    pb::DataMessage request;
    StreamCallbacks callbacks;
    bool has_answer = false;
  };
  struct Peer {
    std::string name;
    std::vector<Address> addresses;
    std::shared_ptr<Connection> connection;  // Null while it waits for the budget or for a descriptor.
    std::map<StreamId, Stream> streams;
    SilenceMeter silence;
    bool has_ended_stream = false;  // On this connection, which the other side may therefore close as idle.
    bool is_flush_scheduled = false;
    TimeUs idle_since_us = 0;
    TimeUs waiting_since_us = 0;
    TimeUs shortage_since_us = 0;  // Of the first of consecutive connects that lacked a descriptor.
  };

  void connect_peer(Peer& peer);
  void defer_connection(Peer& peer);
  // Connects the waiting peers that fit the budget, if need be in place of idle ones.
  void connect_waiting_peers();
  void connect_first_waiting_peer();
  void schedule_waiting_peers();
  // The most recently used is first.
  std::vector<Peer*> list_idle_peers();
  void schedule_flush(Peer& peer);
  void handle_frame(Peer& peer, std::string_view bytes);
  void handle_close(Peer& peer, const absl::Status& cause);
  void fail_peer(Peer& peer, const absl::Status& cause);
  StreamCallbacks remove_stream(Peer& peer, StreamId id);
  void check_peers();

  asio::io_context& io_context_;
  const TlsContext tls_;
  const DataPortOptions options_;
  const TimeUs check_interval_us_;
  PeriodicTimer timer_;
  std::map<std::string, Peer> peers_;
  std::deque<std::string> waiting_names_;  // The peers without a connection, oldest first.
  TimeUs next_connect_us_ = 0;             // Delays the waiting peers after a lack of descriptors.
  std::unordered_map<StreamId, Peer*> stream_peers_;
  StreamId last_stream_id_ = 0;
};

}  // namespace handoff
