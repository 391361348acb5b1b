// The scheduler's connections: decodes what arrives, and bounds what is queued to leave.
#pragma once

#include <absl/container/node_hash_map.h>
#include <google/protobuf/arena.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/connection.h"
#include "protocol/client.pb.h"
#include "protocol/worker.pb.h"
#include "scheduler/core/effects.h"

namespace handoff {

// Receives the decoded input of all connections.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  virtual void handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) = 0;
  // Any request except `submit`.
  virtual void handle_client_request(ConnectionId id, const pb::ClientRequest& request) = 0;
  virtual void handle_graph(ConnectionId id, std::string token, std::string graph_bytes) = 0;
  // Not called for a connection after stop_receiving.
  virtual void handle_disconnect(ConnectionId id) = 0;
};

// Client requests and heartbeats reach the handler at once. Other input from workers waits in a backlog, in which Hello
// frames come first. A client that sends a request before the reply to its previous one is disconnected, so a turn
// handles at most one request per client. Not thread-safe: belongs to the thread that runs the connections' io_context.
class ConnectionTable {
 public:
  static constexpr uint64_t kMaxGraphBytes = uint64_t{4} << 30;
  // A connection that has this much unsent when another frame is queued is closed. It is well above the largest
  // assignment.
  static constexpr size_t kMaxQueuedBytes = size_t{128} << 20;

  ConnectionTable(ConnectionHandler* handler, uint64_t cluster_id);

  void add_connection(std::shared_ptr<Connection> connection);
  bool has_connection(ConnectionId id) const { return peers_.contains(id); }

  // Passes at least one entry of the backlog to the handler, and more until it is empty or `deadline_us` has passed.
  void process_backlog(TimeUs deadline_us);
  bool has_backlog() const { return !hellos_.empty() || !reports_.empty(); }
  // Returns how long the oldest Hello in the backlog has waited, or 0.
  TimeUs get_hello_delay_us() const { return hellos_.empty() ? 0 : get_time_us() - hellos_.front().received_at_us; }
  size_t get_backlog_bytes() const { return backlog_bytes_; }

  // Calls for a connection that is gone have no effect.
  void stop_receiving(ConnectionId id);
  void queue_frame(OutgoingFrame frame);
  void send_client_error(ConnectionId id, std::string_view message);

  // Replies to clients leave at once. This flushes the workers whose oldest frame was queued by `queued_by_us`, oldest
  // first, until none is left or `deadline_us` has passed.
  void flush_connections(TimeUs queued_by_us, TimeUs deadline_us);
  bool has_unflushed_connections() const { return !unflushed_.empty(); }

  size_t get_connection_count() const { return peers_.size(); }
  // Payload bytes, cumulative.
  uint64_t get_received_bytes() const { return received_bytes_; }
  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Peer {
    std::shared_ptr<Connection> connection;
    bool is_receiving = true;
    bool is_reply_pending = false;  // The handler has a request of this client.
    std::vector<std::string> unflushed_frames;
    size_t unflushed_bytes = 0;
    std::optional<pb::SubmitRequest> submit;  // While its graph arrives.
    std::string graph_bytes;
  };

  struct WorkerInput {
    ConnectionId id = 0;
    std::optional<std::string> frame;  // Empty: the connection has closed.
    TimeUs received_at_us = 0;         // Set only for a Hello.
  };

  static void merge_unflushed_frames(Peer& peer);
  bool is_connection_open(ConnectionId id) const;
  void route_worker_frame(ConnectionId id, std::string_view frame);
  void handle_frame(ConnectionId id, std::string_view frame);
  absl::Status receive_worker_frame(ConnectionId id, std::string_view frame);
  absl::Status receive_client_request(ConnectionId id, Peer& peer, std::string_view frame);
  absl::Status receive_graph_bytes(ConnectionId id, Peer& peer, std::string_view frame);
  void remove_connection(ConnectionId id);

  ConnectionHandler* const handler_;
  const uint64_t cluster_id_;
  ConnectionId last_id_ = 0;
  absl::node_hash_map<ConnectionId, Peer> peers_;
  std::deque<WorkerInput> hellos_;  // The backlog consists of `hellos_` and `reports_`.
  std::deque<WorkerInput> reports_;
  size_t backlog_bytes_ = 0;
  std::deque<std::pair<TimeUs, ConnectionId>> unflushed_;  // With the time of the oldest queued frame.
  std::vector<char> arena_block_;
  google::protobuf::Arena arena_;  // Holds one worker frame at a time.
  uint64_t received_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace handoff
