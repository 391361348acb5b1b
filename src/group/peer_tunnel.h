// Carries the connections between etcd processes over the schedulers' own ports, so that they need no further port
// and have the same authentication and encryption.
#pragma once

#include <asio/local/stream_protocol.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/connection.h"

namespace handoff {

// Starts a connection with PeerRole::kMember.
using PeerConnector = std::function<std::shared_ptr<Connection>(size_t member_index)>;

// Destruction closes every tunnel. Not thread-safe.
class PeerTunnels {
 public:
  PeerTunnels(asio::io_context& io_context, uint64_t generation_id, PeerConnector connect_to_peer);
  PeerTunnels(const PeerTunnels&) = delete;
  ~PeerTunnels();

  // Forwards each connection to `socket_path` to that member.
  absl::Status listen(size_t member_index, const std::string& socket_path);
  // Forwards `connection`, whose MemberRequest has been read, to `socket_path`.
  void accept_tunnel(std::shared_ptr<Connection> connection, const std::string& socket_path);
  // The bytes that etcd has taken from its peers, without small writes such as heartbeats. Cumulative.
  uint64_t get_downloaded_bytes() const { return *downloaded_bytes_; }

 private:
  using Protocol = asio::local::stream_protocol;
  class Tunnel;

  void accept_next_socket(size_t member_index, const std::shared_ptr<Protocol::acceptor>& acceptor);
  void start_tunnel(Protocol::socket socket, std::shared_ptr<Connection> connection);

  asio::io_context& io_context_;
  const uint64_t generation_id_;
  const PeerConnector connect_to_peer_;
  std::vector<std::shared_ptr<Protocol::acceptor>> acceptors_;
  std::vector<std::shared_ptr<Tunnel>> tunnels_;
  const std::shared_ptr<uint64_t> downloaded_bytes_ =
      std::make_shared<uint64_t>(0);  // A tunnel may outlive this object.
};

}  // namespace handoff
