// The connections of one I/O thread: decodes what arrives, and bounds what is queued to leave.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/connection.h"
#include "server/inbox.h"

namespace handoff {

// A client that sends a request before the reply to its previous one is disconnected, so a turn handles at most one
// request per client. Not thread-safe: belongs to the thread that runs the connections' io_context.
class ConnectionTable {
 public:
  static constexpr uint64_t kMaxGraphBytes = uint64_t{8} << 30;
  // A connection that has this much unsent when another frame is queued is closed. It is well above the largest
  // assignment.
  static constexpr size_t kMaxQueuedBytes = size_t{128} << 20;

  // `inbox` must outlive this object.
  ConnectionTable(Inbox& inbox, uint64_t cluster_id) : inbox_(inbox), cluster_id_(cluster_id) {}

  // Requires the role of a worker or a client.
  void add_connection(ConnectionId id, std::shared_ptr<Connection> connection);

  // These two have no effect on a connection that is gone. Replies to clients leave at once, and frames to workers
  // with the next call of flush_connections.
  void queue_frame(OutgoingFrame frame);
  void send_client_error(ConnectionId id, std::string_view message);
  void flush_connections();

  // Any thread may call these three. The bytes are those of the payloads, and cumulative.
  size_t get_connection_count() const { return connection_count_; }
  uint64_t get_received_bytes() const { return received_bytes_; }
  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Peer {
    std::shared_ptr<Connection> connection;
    bool is_reply_pending = false;  // The inbox has received a request of this client.
    std::vector<std::string> unflushed_frames;
    size_t unflushed_bytes = 0;
    std::optional<Input> submit;  // While its graph arrives.
  };

  static void merge_unflushed_frames(Peer& peer);
  void handle_frame(ConnectionId id, std::string_view frame);
  absl::Status receive_worker_frame(ConnectionId id, std::string_view frame);
  absl::Status add_worker_input(Input::Kind kind, ConnectionId id, std::string_view frame);
  absl::Status receive_client_request(ConnectionId id, Peer& peer, std::string_view frame);
  absl::Status receive_graph_bytes(Peer& peer, std::string_view frame);
  void remove_connection(ConnectionId id);

  Inbox& inbox_;
  const uint64_t cluster_id_;
  absl::node_hash_map<ConnectionId, Peer> peers_;
  std::vector<ConnectionId> unflushed_ids_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace handoff
