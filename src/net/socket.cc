#include "net/socket.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <nss.h>

#include <algorithm>
#include <mutex>

namespace handoff {
namespace {

using Resolver = asio::ip::tcp::resolver;

// A static program cannot load the machine's other NSS modules. These two are built into glibc.
void restrict_name_services() {
  static std::once_flag once;
  std::call_once(once, [] { __nss_configure_lookup("hosts", "files dns"); });
}

absl::StatusOr<FileDescriptor> open_socket(const Endpoint& endpoint) {
  FileDescriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return make_errno_status(errno, "socket");
  return socket;
}

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof(value));
}

Address query_address(int socket, decltype(&::getsockname) query) {
  Endpoint endpoint;
  socklen_t size = endpoint.capacity();
  query(socket, endpoint.data(), &size);
  asio::ip::address host = endpoint.address();
  if (host.is_v6() && host.to_v6().is_v4_mapped()) host = asio::ip::make_address_v4(asio::ip::v4_mapped, host.to_v6());
  return {host.to_string(), endpoint.port()};
}

}  // namespace

HostLookup look_up_host(asio::io_context& io_context, const Address& address) {
  restrict_name_services();
  HostLookup lookup;
  const auto results =
      Resolver(io_context).resolve(address.host, std::to_string(address.port), Resolver::numeric_service, lookup.error);
  lookup.endpoints.assign(results.begin(), results.end());
  std::ranges::stable_partition(lookup.endpoints, [](const Endpoint& endpoint) { return endpoint.address().is_v4(); });
  return lookup;
}

Endpoints get_endpoints(const Address& address, const HostLookup& lookup) {
  if (!lookup.error) return lookup.endpoints;
  return absl::UnavailableError(fmt::format("cannot resolve host {}: {}", address.host, lookup.error.message()));
}

Endpoints resolve_address(asio::io_context& io_context, const Address& address) {
  return get_endpoints(address, look_up_host(io_context, address));
}

absl::StatusOr<FileDescriptor> open_connecting_socket(const Endpoint& endpoint) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(endpoint));
  if (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    return make_errno_status(errno, "connect");
  }
  return socket;
}

absl::StatusOr<FileDescriptor> open_bound_socket(const Endpoint& endpoint) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(endpoint));
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (endpoint.address().is_v6()) set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (::bind(socket.get(), endpoint.data(), endpoint.size()) != 0) return make_errno_status(errno, "bind");
  return socket;
}

absl::StatusOr<FileDescriptor> open_listening_socket(const Endpoint& endpoint) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor socket, open_bound_socket(endpoint));
  if (::listen(socket.get(), SOMAXCONN) != 0) return make_errno_status(errno, "listen");
  return socket;
}

absl::Status assign_socket(asio::posix::stream_descriptor& socket, FileDescriptor descriptor) {
  asio::error_code error;
  socket.assign(descriptor.get(), error);
  if (error) return make_errno_status(error.value(), "epoll_ctl");
  descriptor.release();
  return absl::OkStatus();
}

std::string get_wildcard_host() { return open_socket({asio::ip::tcp::v6(), 0}).ok() ? "::" : "0.0.0.0"; }

std::optional<std::string> find_source_host(const Endpoint& destination) {
  const FileDescriptor socket(::socket(destination.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), destination.data(), destination.size()) != 0) return std::nullopt;
  std::string host = get_socket_address(socket.get()).host;
  const bool is_link_local = host.find('%') != std::string::npos;
  if (is_link_local || is_loopback_host(host)) return std::nullopt;
  return host;
}

absl::Status get_connect_status(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  if (::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size) != 0) error_number = errno;
  return error_number == 0 ? absl::OkStatus() : make_errno_status(error_number, "connect");
}

void set_connection_options(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

void limit_retransmission_backoff(int socket) {
  constexpr int kTcpRtoMaxMs = 44;  // TCP_RTO_MAX_MS, from Linux 6.15.
  set_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, 1000);
  // Older kernels have only this, which covers six retransmissions while fewer than four segments are in flight.
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

TimeUs get_connection_age_us(int socket) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return info.tcpi_last_data_sent * kMillisecond;
}

Address get_socket_address(int socket) { return query_address(socket, ::getsockname); }

Address get_socket_peer_address(int socket) { return query_address(socket, ::getpeername); }

}  // namespace handoff
