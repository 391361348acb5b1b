#pragma once

#include <openssl/types.h>

#include <optional>
#include <string_view>

#include "base/status.h"
#include "net/byte_queue.h"
#include "net/tls_context.h"

namespace handoff {

// One end of a TLS 1.3 connection, without I/O: the caller moves the bytes. Not thread-safe.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key, and OpenSSL does not replace the key by itself.
  static constexpr size_t kMaxRecordsPerKey = 1 << 16;

  // `role` is set on the connecting side only. Bytes for the peer are appended to `*output`.
  TlsSession(const TlsContext& tls, std::optional<PeerRole> role, bool allow_plaintext_replies, ByteQueue* output);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Consumes `input`, advances the handshake and appends decrypted bytes to `plaintext`. The connecting side starts
  // the handshake with an empty `input`. An error is final; the output may then hold an alert.
  absl::Status process_input(std::string_view input, ByteQueue& plaintext);

  // Requires is_established().
  absl::Status encrypt_bytes(std::string_view plaintext);

  bool is_established() const { return is_established_; }
  PeerRole get_role() const { return role_; }
  // Whether the bytes in that direction bypass this session after the handshake.
  bool sends_plaintext() const { return has_plaintext_replies_ && is_server_; }
  bool receives_plaintext() const { return has_plaintext_replies_ && !is_server_; }

 private:
  friend class TlsContext;
  struct OpenSslCallbacks;

  absl::Status advance_handshake();

  const TlsContext tls_;
  const bool is_server_;
  const bool allow_plaintext_replies_;
  PeerRole role_;
  ByteQueue* const output_;
  SSL* const ssl_;
  std::string_view input_;  // The part of process_input's argument that OpenSSL has not read.
  size_t handshake_bytes_ = 0;
  size_t key_record_count_ = 0;  // At least the records that the current key has encrypted.
  bool is_established_ = false;
  bool has_plaintext_replies_ = false;
};

}  // namespace handoff
