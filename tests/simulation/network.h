// The simulated network: ordered control connections, rate-limited links and partitions.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "simulation/event_queue.h"
#include "simulation/random.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

using NodeId = uint32_t;
inline constexpr NodeId kSchedulerNode = 0;
inline constexpr NodeId kClientNode = 1;
inline constexpr NodeId kFirstWorkerNode = 2;
inline constexpr NodeId kAnyNode = UINT32_MAX;

class Network;

// One end of a TCP connection. Frames arrive in order or not at all, and wait while the path is blocked.
// The handlers run in the owning process, and none runs after `close` or `on_close`.
class Socket {
 public:
  Socket(Network& network, NodeId node) : network_(network), node_(node) {}

  NodeId get_peer_node() const { return peer_->node_; }
  void send_frame(std::string payload);
  // The peer receives the frames sent so far, and then on_close.
  void close();
  // Both ends receive on_close, and frames in transit are lost.
  void reset();
  // Detaches the socket from its process. It stays open, can still send, and discards what it receives.
  void ignore_input();

  std::function<void()> on_open;
  std::function<void(const std::string& payload)> on_frame;
  std::function<void()> on_close;

 private:
  friend class Network;
  enum class PacketKind : uint8_t { kConnect, kAccept, kFrame, kClose };
  struct Packet {
    PacketKind kind;
    TimeUs arrival_time;
    std::string payload;
  };

  void send_packet(PacketKind kind, std::string payload = {});
  void schedule_arrival(TimeUs delay_us);
  void receive_packet();
  void dispatch_packet(const Packet& packet);

  Network& network_;
  const NodeId node_;
  std::shared_ptr<Process> process_;  // Null until accepted.
  Socket* peer_ = nullptr;
  std::deque<Packet> incoming_packets_;
  bool is_established_ = false;
  bool is_closed_ = false;
};

class Network {
 public:
  using AcceptHandler = std::function<void(Socket&)>;

  Network(EventQueue& events, Random& random, const Scenario& scenario);

  // Accepts connections on kSchedulerNode for as long as `process` lives.
  void listen(std::shared_ptr<Process> process, AcceptHandler on_accept);
  // Connects to kSchedulerNode. The socket lives as long as the network.
  Socket& connect(NodeId node, std::shared_ptr<Process> process, TimeUs timeout_us);

  // Loses packets from `source` to `target` for `duration_us`. One of them may be kAnyNode.
  void block_path(NodeId source, NodeId target, TimeUs duration_us);
  void block_data_port(NodeId node, TimeUs duration_us);
  void delay_packets(NodeId node, TimeUs max_delay_us, TimeUs duration_us);

  // The object store follows the workers.
  NodeId get_store_node() const { return nodes_.size() - 1; }
  bool is_worker(NodeId node) const { return node >= kFirstWorkerNode && node != get_store_node(); }
  // Whether `client` can exchange packets with the data port of `server`.
  bool can_reach_data_port(NodeId client, NodeId server) const;
  uint64_t get_sent_bytes(NodeId node) const { return nodes_[node].sent_bytes; }
  uint64_t get_received_bytes(NodeId node) const { return nodes_[node].received_bytes; }
  uint64_t get_cross_zone_bytes() const { return cross_zone_bytes_; }
  // The CPU time, at full speed, that `node` has spent on transfers.
  double get_link_rate(NodeId node) const;
  // The CPU time, at full speed, that each end spends on `size_bytes`.
  double compute_cpu_us(NodeId source, NodeId target, uint64_t size_bytes) const;
  TimeUs draw_latency(NodeId source, NodeId target);
  void count_bytes(NodeId source, NodeId target, uint64_t size_bytes);
  // Queues a chunk on the uplink of `source`, and then on the downlink of `target`. Transfers that keep a bounded
  // number of chunks queued therefore share each link evenly.
  void send_chunk(NodeId source, NodeId target, uint64_t size_bytes, std::shared_ptr<Process> receiver,
                  Action on_arrival);

 private:
  friend class Socket;
  struct Node {
    double bytes_per_second = 0;
    Degradation degradation;
    uint32_t zone = 0;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    TimeUs uplink_free_time = 0;
    TimeUs downlink_free_time = 0;
    TimeUs data_port_blocked_until = 0;
    TimeUs delayed_until = 0;
    TimeUs max_delay_us = 0;
  };

  bool is_cross_zone(NodeId source, NodeId target) const;
  bool is_path_blocked(NodeId source, NodeId target) const;
  TimeUs get_transmission_time(NodeId node, uint64_t size_bytes) const;
  // Queues a chunk on the path between two nodes, and returns when it has passed.
  TimeUs reserve_path(NodeId source, NodeId target, uint64_t size_bytes);

  EventQueue& events_;
  Random& random_;
  const HardwareSettings& hardware_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, uint32_t> block_counts_;  // By source and target.
  absl::flat_hash_map<std::pair<NodeId, NodeId>, TimeUs> pair_free_times_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, TimeUs> zone_free_times_;  // By source and target zone.
  uint64_t cross_zone_bytes_ = 0;
  std::deque<Socket> sockets_;
  std::shared_ptr<Process> listener_process_;
  AcceptHandler on_accept_;
};

}  // namespace handoff::simulation
