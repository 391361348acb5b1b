// Socket plumbing of Connection and Listener. Asio's own sockets are not used, because they lack close-on-exec.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "net/address.h"

namespace handoff {

using Endpoint = asio::ip::tcp::endpoint;
using Endpoints = absl::StatusOr<std::vector<Endpoint>>;

struct HostLookup {
  asio::error_code error;
  std::vector<Endpoint> endpoints;
};

// Blocks. Lists IPv4 endpoints first.
HostLookup look_up_host(asio::io_context& io_context, const Address& address);
// Uses Asio's error categories, which are destroyed at the exit of the process.
Endpoints get_endpoints(const Address& address, const HostLookup& lookup);
// Both of the above.
Endpoints resolve_address(asio::io_context& io_context, const Address& address);

// These return non-blocking sockets. The connection is in progress until the socket is writable.
absl::StatusOr<FileDescriptor> open_connecting_socket(const Endpoint& endpoint);
absl::StatusOr<FileDescriptor> open_bound_socket(const Endpoint& endpoint);  // With SO_REUSEADDR.
absl::StatusOr<FileDescriptor> open_listening_socket(const Endpoint& endpoint);

// Registers `descriptor` with the io_context of `socket`, which then owns it.
absl::Status assign_socket(asio::posix::stream_descriptor& socket, FileDescriptor descriptor);

// Returns the host that binds every address of this machine: "::", or "0.0.0.0" if the kernel has no IPv6.
std::string get_wildcard_host();

// Returns the source address of the route to `destination`, if other machines can use it. Sends no packet.
std::optional<std::string> find_source_host(const Endpoint& destination);

// Returns the result of a connection attempt whose socket has become writable.
absl::Status get_connect_status(int socket);

// Sets TCP_NODELAY, and keep-alive probes that end a connection to a dead machine after about a minute.
void set_connection_options(int socket);

// Retransmits lost segments without exponential backoff, which on a congested link outlasts a lease. The connection
// may then fail after about 15 s without an acknowledgement.
void limit_retransmission_backoff(int socket);

// Requires that nothing was sent on `socket`. Includes the time for which it has waited in the listen backlog.
TimeUs get_connection_age_us(int socket);

Address get_socket_address(int socket);
Address get_socket_peer_address(int socket);

}  // namespace handoff
