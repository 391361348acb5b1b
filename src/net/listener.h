#pragma once

#include <functional>
#include <memory>

#include "net/connection.h"

namespace handoff {

struct ListenerOptions {
  ConnectionOptions connection;
  // Beyond this many connections in their handshake, or a quarter of RLIMIT_NOFILE, the oldest that has not shown the
  // secret is closed. Without one, further connections wait in the kernel's backlog.
  size_t max_unauthenticated_count = 1024;
  // While many connections wait for their handshake, one that has waited this long is closed without an answer. Its
  // peer is about to time out and retry, so a listener that answered the oldest first would never complete a handshake
  // again.
  TimeUs max_overloaded_wait_us = 3 * kSecond;
  // Threads that accept and perform the handshakes. With 0, the listener's io_context does.
  size_t handshake_thread_count = 0;
};

// Returns the options for a scheduler's port, to which all workers may connect at once.
ListenerOptions get_scheduler_listener_options();

// Returns the port of `public_address` on the interfaces that can serve that address.
Address choose_listen_address(const Address& public_address);

// Accepts TCP connections and passes on those that authenticate. Destruction stops listening, and must happen before
// that of the io_context. Not thread-safe.
class Listener {
 public:
  // Checks get_role(), calls set_callbacks() and keeps the connection, or drops it. No frame is delivered earlier.
  using AcceptCallback = std::function<void(std::shared_ptr<Connection>)>;

  // Binds each local address of the host with SO_REUSEADDR, or every interface if the machine's name resolves to
  // loopback. Blocks while it resolves a host name.
  static absl::StatusOr<std::shared_ptr<Listener>> listen(asio::io_context& io_context, const TlsContext& tls,
                                                          const Address& address, AcceptCallback on_accept,
                                                          const ListenerOptions& options = {});

  virtual ~Listener() = default;

  // The first bound address, numeric and with the actual port.
  virtual const Address& get_address() const = 0;
};

}  // namespace handoff
