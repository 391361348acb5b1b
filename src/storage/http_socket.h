// The blocking TCP or TLS connection of an HTTP client.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "net/address.h"

struct ssl_ctx_st;
struct ssl_st;

namespace handoff {

using CertificateStore = std::shared_ptr<ssl_ctx_st>;

// Must precede any other use of OpenSSL, which would load the machine's openssl.cnf and through it shared libraries
// into this static program.
void initialize_openssl();

// An empty `ca_file` selects the certificates of the system, or those of $SSL_CERT_FILE.
absl::StatusOr<CertificateStore> load_certificates(const std::string& ca_file);

// Errors are kUnavailable, kCancelled by the thread's CancellationScope, or kPermissionDenied for a certificate that
// cannot be verified. With TLS, SIGPIPE must be ignored or blocked. Not thread-safe.
class HttpSocket {
 public:
  // Every operation fails once it has transferred nothing for `idle_timeout_us`.
  static absl::StatusOr<HttpSocket> connect(const Address& address, TimeUs idle_timeout_us);

  absl::Status start_tls(const CertificateStore& certificates, const std::string& host);
  absl::Status send_bytes(std::string_view bytes);
  // Returns 0 at the end of the stream.
  absl::StatusOr<size_t> receive_bytes(std::span<char> buffer);

  // While set, a close or the death of this process discards the bytes that the server has not acknowledged. The kernel
  // would otherwise deliver them after an outage of the network.
  void set_reset_on_close(bool resets);
  // Between requests, this means that the server has closed the connection.
  bool is_readable() const;

 private:
  absl::Status wait_for_events(short events) const;
  // Handles the `result` of an OpenSSL call that has not succeeded. Returns OK if the call must be repeated.
  absl::Status wait_for_tls(int result) const;

  FileDescriptor socket_;
  std::shared_ptr<ssl_st> tls_;
  TimeUs idle_timeout_us_ = 0;
};

}  // namespace handoff
