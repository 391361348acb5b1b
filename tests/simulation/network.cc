#include "simulation/network.h"

#include <algorithm>
#include <limits>

namespace handoff::simulation {
namespace {

constexpr TimeUs kRetransmissionIntervalUs = 200 * kMillisecond;

}  // namespace

void Socket::send_frame(std::string payload) {
  if (!is_closed_) send_packet(PacketKind::kFrame, std::move(payload));
}

void Socket::close() {
  if (!std::exchange(is_closed_, true)) send_packet(PacketKind::kClose);
}

void Socket::reset() {
  for (Socket* socket : {this, peer_}) {
    for (Packet& packet : socket->incoming_packets_) packet.kind = PacketKind::kClose;
    socket->peer_->send_packet(PacketKind::kClose);
  }
}

void Socket::ignore_input() {
  process_ = std::make_shared<Process>(network_.events_);
  on_frame = [](const std::string&) {};
  on_close = [] {};
}

void Socket::send_packet(PacketKind kind, std::string payload) {
  const TimeUs latency_us = network_.draw_latency(node_, peer_->node_);
  peer_->incoming_packets_.push_back({kind, network_.events_.get_time() + latency_us, std::move(payload)});
  if (peer_->incoming_packets_.size() == 1) peer_->schedule_arrival(latency_us);
}

void Socket::schedule_arrival(TimeUs delay_us) {
  network_.events_.schedule_action(delay_us, [this] { receive_packet(); });
}

void Socket::receive_packet() {
  if (network_.is_path_blocked(peer_->node_, node_)) return schedule_arrival(kRetransmissionIntervalUs);
  Packet packet = std::move(incoming_packets_.front());
  incoming_packets_.pop_front();
  if (!incoming_packets_.empty()) {
    schedule_arrival(std::max<TimeUs>(0, incoming_packets_.front().arrival_time - network_.events_.get_time()));
  }
  if (packet.kind == PacketKind::kConnect) process_ = network_.listener_process_;
  if (!process_ || !process_->is_alive()) return close();
  if (process_->is_running()) return dispatch_packet(packet);
  process_->run_action([this, packet = std::move(packet)] { dispatch_packet(packet); });
}

void Socket::dispatch_packet(const Packet& packet) {
  if (is_closed_) return;
  switch (packet.kind) {
    case PacketKind::kConnect:
      send_packet(PacketKind::kAccept);
      return network_.on_accept_(*this);
    case PacketKind::kAccept:
      is_established_ = true;
      return on_open();
    case PacketKind::kFrame:
      return on_frame(packet.payload);
    case PacketKind::kClose:
      is_closed_ = true;
      return on_close();
  }
}

Network::Network(EventQueue& events, Random& random, const Scenario& scenario)
    : events_(events), random_(random), hardware_(scenario.hardware) {
  nodes_.assign(kFirstWorkerNode, {hardware_.client_link_bytes_per_second});
  for (const WorkerSettings& worker : scenario.workers)
    nodes_.push_back({worker.link_bytes_per_second, worker.degradation, worker.zone});
  nodes_.push_back({std::numeric_limits<double>::infinity()});
}

void Network::listen(std::shared_ptr<Process> process, AcceptHandler on_accept) {
  listener_process_ = std::move(process);
  on_accept_ = std::move(on_accept);
}

Socket& Network::connect(NodeId node, std::shared_ptr<Process> process, TimeUs timeout_us) {
  Socket& client = sockets_.emplace_back(*this, node);
  Socket& server = sockets_.emplace_back(*this, kSchedulerNode);
  client.process_ = std::move(process);
  client.peer_ = &server;
  server.peer_ = &client;
  client.send_packet(Socket::PacketKind::kConnect);
  client.process_->schedule_action(timeout_us, [&client] {
    if (client.is_established_ || client.is_closed_) return;
    client.close();
    client.on_close();
  });
  return client;
}

void Network::block_path(NodeId source, NodeId target, TimeUs duration_us) {
  const std::pair path(source, target);
  ++block_counts_[path];
  events_.schedule_action(duration_us, [this, path] {
    if (--block_counts_[path] == 0) block_counts_.erase(path);
  });
}

void Network::block_data_port(NodeId node, TimeUs duration_us) {
  TimeUs& blocked_until = nodes_[node].data_port_blocked_until;
  blocked_until = std::max(blocked_until, events_.get_time() + duration_us);
}

void Network::delay_packets(NodeId node, TimeUs max_delay_us, TimeUs duration_us) {
  nodes_[node].max_delay_us = max_delay_us;
  nodes_[node].delayed_until = events_.get_time() + duration_us;
}

bool Network::is_cross_zone(NodeId source, NodeId target) const {
  return is_worker(source) && is_worker(target) && nodes_[source].zone != nodes_[target].zone;
}

bool Network::is_path_blocked(NodeId source, NodeId target) const {
  return !block_counts_.empty() &&
         (block_counts_.contains({source, target}) || block_counts_.contains({source, kAnyNode}) ||
          block_counts_.contains({kAnyNode, target}));
}

bool Network::can_reach_data_port(NodeId client, NodeId server) const {
  return events_.get_time() >= nodes_[server].data_port_blocked_until && !is_path_blocked(client, server) &&
         !is_path_blocked(server, client);
}

TimeUs Network::draw_latency(NodeId source, NodeId target) {
  const TimeUs extra_us = is_cross_zone(source, target) ? hardware_.cross_zone.extra_round_trip_us : 0;
  TimeUs latency_us = random_.draw_jittered((hardware_.round_trip_us + extra_us) / 2, hardware_.max_jitter_factor);
  for (const NodeId node : {source, target}) {
    if (events_.get_time() < nodes_[node].delayed_until) {
      latency_us += random_.draw_integer(0, nodes_[node].max_delay_us);
    }
  }
  return latency_us;
}

double Network::get_link_rate(NodeId node) const {
  const Degradation& degradation = nodes_[node].degradation;
  const double factor = events_.get_time() >= degradation.start_time ? degradation.link_factor : 1;
  return nodes_[node].bytes_per_second / factor;
}

TimeUs Network::get_transmission_time(NodeId node, uint64_t size_bytes) const {
  return static_cast<TimeUs>(size_bytes / get_link_rate(node) * kSecond);
}

double Network::compute_cpu_us(NodeId source, NodeId target, uint64_t size_bytes) const {
  const double extra_seconds = is_cross_zone(source, target) ? hardware_.cross_zone.extra_cpu_seconds_per_gb : 0;
  return size_bytes * (hardware_.transfer_cpu_seconds_per_gb + extra_seconds) / 1e3;
}

TimeUs Network::reserve_path(NodeId source, NodeId target, uint64_t size_bytes) {
  if (std::min(source, target) < kFirstWorkerNode) return 0;
  const auto reserve_time = [&](auto& free_times, std::pair<uint32_t, uint32_t> key, double rate) -> TimeUs {
    if (rate == 0) return 0;
    TimeUs& free_time = free_times[key];
    return free_time = std::max(free_time, events_.get_time()) + size_bytes / rate * kSecond;
  };
  if (std::max(source, target) == get_store_node())
    return reserve_time(pair_free_times_, {source, target}, get_link_rate(std::min(source, target)) / 2);
  if (!is_cross_zone(source, target))
    return reserve_time(pair_free_times_, {source, target}, hardware_.pair_bytes_per_second);
  const CrossZoneSettings& settings = hardware_.cross_zone;
  const double pair_rate =
      settings.pair_bytes_per_second > 0 ? settings.pair_bytes_per_second : hardware_.pair_bytes_per_second;
  return std::max(
      reserve_time(pair_free_times_, {source, target}, pair_rate),
      reserve_time(zone_free_times_, {nodes_[source].zone, nodes_[target].zone}, settings.shared_bytes_per_second));
}

void Network::count_bytes(NodeId source, NodeId target, uint64_t size_bytes) {
  nodes_[source].sent_bytes += size_bytes;
  nodes_[target].received_bytes += size_bytes;
  if (is_cross_zone(source, target)) cross_zone_bytes_ += size_bytes;
}

void Network::send_chunk(NodeId source, NodeId target, uint64_t size_bytes, std::shared_ptr<Process> receiver,
                         Action on_arrival) {
  const TimeUs send_us = get_transmission_time(source, size_bytes);
  const TimeUs passed_time = reserve_path(source, target, size_bytes);
  TimeUs& sent_time = nodes_[source].uplink_free_time;
  sent_time = std::max(sent_time, events_.get_time()) + send_us;
  events_.schedule_action(sent_time - events_.get_time(), [=, this, on_arrival = std::move(on_arrival)]() mutable {
    // An idle downlink has received the chunk while it was being sent.
    const TimeUs now = events_.get_time();
    const TimeUs receive_us = get_transmission_time(target, size_bytes);
    TimeUs& received_time = nodes_[target].downlink_free_time;
    received_time = std::max(received_time, now - std::min(send_us, receive_us)) + receive_us;
    events_.schedule_action(std::max(received_time, passed_time) - now + draw_latency(source, target),
                            std::move(on_arrival), std::move(receiver));
  });
}

}  // namespace handoff::simulation
