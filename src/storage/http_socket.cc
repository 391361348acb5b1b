#include "storage/http_socket.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>

#include <asio/io_context.hpp>

#include "base/cancellation.h"
#include "base/timeout.h"
#include "net/async_resolver.h"

namespace handoff {
namespace {

// Bounds the delay of a cancellation.
constexpr int kPollIntervalMs = 50;
// A host's other addresses get their turn after this.
constexpr TimeUs kConnectTimeoutUs = 5 * kSecond;
// OpenSSL otherwise makes two system calls for each record of 16 KiB.
constexpr size_t kTlsReadAheadBytes = 128 * 1024;

absl::Status describe_outage(const absl::Status& status) { return absl::UnavailableError(status.message()); }

std::string take_tls_error() {
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason == nullptr ? "the connection has ended" : reason;
}

// getaddrinfo cannot be interrupted, so it runs on another thread.
Endpoints resolve_cancellably(const Address& address) {
  try {
    asio::io_context io_context;
    Endpoints endpoints = absl::CancelledError();
    resolve_address_async(io_context, address, [&](Endpoints result) { endpoints = std::move(result); });
    const std::stop_callback stop_waiting(CancellationScope::get_token(), [&] { io_context.stop(); });
    io_context.run();
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    return endpoints.ok() ? endpoints : describe_outage(endpoints.status());
  } catch (const std::system_error& error) {
    return absl::UnavailableError(fmt::format("cannot resolve host {}: {}", address.host, error.what()));
  }
}

}  // namespace

void initialize_openssl() { OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr); }

absl::StatusOr<CertificateStore> load_certificates(const std::string& ca_file) {
  initialize_openssl();
  CertificateStore context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (context == nullptr) return absl::UnavailableError(take_tls_error());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_default_read_buffer_len(context.get(), kTlsReadAheadBytes);
  if (ca_file.empty()) {
    // The default is Debian's directory, and the program also runs on Red Hat and SUSE.
    SSL_CTX_set_default_verify_paths(context.get());
    for (const char* path : {"/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem"})
      SSL_CTX_load_verify_file(context.get(), path);
    ERR_clear_error();
  } else if (SSL_CTX_load_verify_file(context.get(), ca_file.c_str()) != 1) {
    return absl::PermissionDeniedError(fmt::format("cannot load ca_file={}: {}", ca_file, take_tls_error()));
  }
  return context;
}

absl::StatusOr<HttpSocket> HttpSocket::connect(const Address& address, TimeUs idle_timeout_us) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, resolve_cancellably(address));
  absl::Status status;
  for (const Endpoint& endpoint : endpoints) {
    HttpSocket connection;
    connection.idle_timeout_us_ = std::min(idle_timeout_us, kConnectTimeoutUs);
    status = [&] {
      HANDOFF_ASSIGN_OR_RETURN(connection.socket_, open_connecting_socket(endpoint));
      HANDOFF_RETURN_IF_ERROR(connection.wait_for_events(POLLOUT));
      return get_connect_status(connection.socket_.get());
    }();
    if (absl::IsCancelled(status)) return status;
    if (!status.ok()) continue;
    set_connection_options(connection.socket_.get());
    connection.idle_timeout_us_ = idle_timeout_us;
    return connection;
  }
  return describe_outage(add_context(status, "cannot reach " + format_address(address)));
}

absl::Status HttpSocket::start_tls(const CertificateStore& certificates, const std::string& host) {
  tls_.reset(SSL_new(certificates.get()), SSL_free);
  if (tls_ == nullptr || SSL_set_fd(tls_.get(), socket_.get()) != 1) return absl::UnavailableError(take_tls_error());
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_.get()), host.c_str()) != 1 &&
      (SSL_set1_host(tls_.get(), host.c_str()) != 1 || SSL_set_tlsext_host_name(tls_.get(), host.c_str()) != 1))
    return absl::UnavailableError(take_tls_error());
  ERR_clear_error();
  for (int result; (result = SSL_connect(tls_.get())) != 1;) {
    const absl::Status status = wait_for_tls(result);
    if (const long verdict = SSL_get_verify_result(tls_.get()); verdict != X509_V_OK) {
      return absl::PermissionDeniedError(
          fmt::format("cannot verify the certificate of {}: {}", host, X509_verify_cert_error_string(verdict)));
    }
    HANDOFF_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::Status HttpSocket::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    size_t count = 0;
    if (tls_ != nullptr) {
      ERR_clear_error();
      const int result = SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &count);
      if (result != 1) HANDOFF_RETURN_IF_ERROR(wait_for_tls(result));
    } else if (const ssize_t result = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); result >= 0) {
      count = result;
    } else {
      if (errno != EAGAIN && errno != EINTR) return describe_outage(make_errno_status(errno, "send"));
      HANDOFF_RETURN_IF_ERROR(wait_for_events(POLLOUT));
    }
    bytes.remove_prefix(count);
  }
  return absl::OkStatus();
}

absl::StatusOr<size_t> HttpSocket::receive_bytes(std::span<char> buffer) {
  while (true) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    if (tls_ != nullptr) {
      ERR_clear_error();
      size_t count = 0;
      const int result = SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &count);
      if (result == 1 || SSL_get_error(tls_.get(), result) == SSL_ERROR_ZERO_RETURN) return count;
      HANDOFF_RETURN_IF_ERROR(wait_for_tls(result));
      continue;
    }
    if (const ssize_t count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0); count >= 0) return count;
    if (errno != EAGAIN && errno != EINTR) return describe_outage(make_errno_status(errno, "receive"));
    HANDOFF_RETURN_IF_ERROR(wait_for_events(POLLIN));
  }
}

void HttpSocket::set_reset_on_close(bool resets) {
  const linger option{.l_onoff = resets ? 1 : 0, .l_linger = 0};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

bool HttpSocket::is_readable() const {
  pollfd entry{socket_.get(), POLLIN};
  return ::poll(&entry, 1, 0) != 0;
}

absl::Status HttpSocket::wait_for_events(short events) const {
  for (SlicedTimeout timeout(idle_timeout_us_); !timeout.has_expired();) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    if (pollfd entry{socket_.get(), events}; ::poll(&entry, 1, kPollIntervalMs) > 0) return absl::OkStatus();
  }
  return absl::UnavailableError(fmt::format("the server has not answered for {} s", to_seconds(idle_timeout_us_)));
}

absl::Status HttpSocket::wait_for_tls(int result) const {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return wait_for_events(POLLIN);
  if (error == SSL_ERROR_WANT_WRITE) return wait_for_events(POLLOUT);
  return absl::UnavailableError("TLS: " + take_tls_error());
}

}  // namespace handoff
