// The event loop's end of the inbox: decides in which order the inputs reach the scheduler.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <string>

#include "protocol/client.pb.h"
#include "protocol/worker.pb.h"
#include "server/inbox.h"

namespace handoff {

// Receives the decoded input of all connections.
class InputHandler {
 public:
  virtual ~InputHandler() = default;

  virtual void handle_heartbeat(ConnectionId id, const pb::WorkerFrame& frame) = 0;
  // Any other frame of a worker.
  virtual void handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) = 0;
  // Any request except `submit`.
  virtual void handle_client_request(ConnectionId id, const pb::ClientRequest& request) = 0;
  virtual void handle_graph(ConnectionId id, std::string token, std::string graph_bytes) = 0;
  // Not called for a connection after stop_receiving.
  virtual void handle_disconnect(ConnectionId id) = 0;
};

// Heartbeats and the input of clients reach the handler first. Hello frames and the other input of workers wait in two
// queues, each with a budget of time: workers that have their Welcome get work while others still join.
// Not thread-safe.
class Backlog {
 public:
  // Returns the epoch of the earlier session whose lease is renewed for the sender of a Hello, or 0.
  using LeaseRenewer = absl::FunctionRef<uint64_t(const pb::Hello&)>;

  // `inbox` must outlive this object.
  explicit Backlog(Inbox& inbox) : inbox_(inbox) {}

  // Empties the inbox. Returns the acknowledgements for the connections that have a waiting Hello.
  std::vector<OutgoingFrame> take_inputs(LeaseRenewer renew_lease);
  void process_urgent_inputs(InputHandler& handler);
  // Passes at least one entry of each queue to the handler, and more until it is empty or its budget is spent.
  void process_queues(InputHandler& handler, TimeUs hello_budget_us, TimeUs report_budget_us);
  bool is_empty() const { return urgent_inputs_.empty() && hellos_.empty() && reports_.empty(); }
  // Returns how long the oldest Hello has waited, or 0.
  TimeUs get_hello_delay_us() const { return hellos_.empty() ? 0 : get_time_us() - hellos_.front().received_at_us; }

  // Drops all further input of the connection.
  void stop_receiving(ConnectionId id) { peers_.erase(id); }
  bool has_connection(ConnectionId id) const { return peers_.contains(id); }
  size_t get_connection_count() const { return peers_.size(); }

 private:
  struct Peer {
    bool has_closed = false;                   // The handler has not been told yet.
    const pb::Hello* waiting_hello = nullptr;  // The message of an entry of `hellos_`.
  };

  void process_queue(std::deque<Input>& queue, InputHandler& handler, TimeUs budget_us);
  void process_input(Input& input, InputHandler& handler);

  Inbox& inbox_;
  absl::flat_hash_map<ConnectionId, Peer> peers_;
  std::deque<Input> urgent_inputs_;
  std::deque<Input> hellos_;
  std::deque<Input> reports_;
  size_t processed_bytes_ = 0;  // Not yet released in the inbox.
};

}  // namespace handoff
