#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "../base/test_support.h"
#include "net/blocking_connection.h"
#include "net/listener.h"

namespace handoff {

inline constexpr TimeUs kTestTimeoutUs = 30 * kSecond;

// Echoes frames on a loopback port, from its own thread. It answers the frame "role" with the peer's role, and closes
// the connection after it has echoed a frame that starts with "last".
class EchoServer {
 public:
  explicit EchoServer(const ListenerOptions& options = {}) {
    const auto on_accept = [this](std::shared_ptr<Connection> connection) {
      ++accepted_count_;
      connection->set_callbacks({.on_frame = [peer = connection.get()](std::string_view frame) {
        peer->send_frame(frame == "role" ? std::to_string(static_cast<int>(peer->get_role())) : frame);
        if (frame.starts_with("last")) peer->close_after_flush();
      }});
      connections_.push_back(std::move(connection));
    };
    listener_ = get_value(Listener::listen(io_context_, tls_, {"127.0.0.1", 0}, on_accept, options));
    thread_ = std::jthread([this] { io_context_.run(); });
  }
  ~EchoServer() { io_context_.stop(); }

  const TlsContext& get_tls() const { return tls_; }
  const Address& get_address() const { return listener_->get_address(); }
  int get_accepted_count() const { return accepted_count_; }

  std::unique_ptr<BlockingConnection> connect(PeerRole role = PeerRole::kClient) const {
    return get_value(BlockingConnection::connect(tls_, get_address(), role, kTestTimeoutUs));
  }

 private:
  const TlsContext tls_{"secret"};
  asio::io_context io_context_;
  std::shared_ptr<Listener> listener_;
  std::vector<std::shared_ptr<Connection>> connections_;
  std::atomic<int> accepted_count_ = 0;
  std::jthread thread_;
};

inline std::string exchange_frame(BlockingConnection& connection, std::string_view frame) {
  EXPECT_OK(connection.send_frame(frame, kTestTimeoutUs));
  return get_value(connection.receive_frame(kTestTimeoutUs));
}

}  // namespace handoff
