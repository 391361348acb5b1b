#pragma once

#include <openssl/types.h>

#include <optional>
#include <string_view>

#include "base/status.h"
#include "net/record_layer.h"
#include "net/tls_context.h"

namespace handoff {

// One end of a TLS 1.3 connection, without I/O: the caller moves the bytes. OpenSSL performs the handshake, and is then
// released. Not thread-safe.
class TlsSession {
 public:
  // `role` is set on the connecting side only. Bytes for the peer are appended to `*output`.
  TlsSession(const TlsContext& tls, std::optional<PeerRole> role, bool allow_plaintext_replies, ByteQueue* output);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Consumes `input`, advances the handshake and appends decrypted bytes to `plaintext`. The connecting side starts
  // the handshake with an empty `input`. An error is final; the output may then hold an alert.
  absl::Status process_input(std::string_view input, ByteQueue& plaintext);

  // Requires is_established().
  void encrypt_bytes(std::string_view plaintext) { sender_->encrypt_bytes(plaintext, *output_); }

  bool is_established() const { return ssl_ == nullptr; }
  // Without a certificate, the listening side gets this far only with a ClientHello that was made with the secret.
  bool has_traffic_key() const { return sender_.has_value(); }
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
  SSL* ssl_;  // Null after the handshake.
  std::optional<RecordLayer> sender_;
  std::optional<RecordLayer> receiver_;
  std::string_view input_;  // The part of process_input's argument that OpenSSL has not read.
  size_t handshake_bytes_ = 0;
  bool has_plaintext_replies_ = false;
};

}  // namespace handoff
