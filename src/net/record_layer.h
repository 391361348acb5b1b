#pragma once

#include <string>

#include "base/status.h"
#include "net/aes_gcm.h"
#include "net/byte_queue.h"

namespace handoff {

// One direction of a TLS 1.3 connection after its handshake (RFC 8446, sections 5 and 7), for TLS_AES_128_GCM_SHA256.
// Unlike OpenSSL's, it passes over each byte once, from the caller's input to the caller's output. Not thread-safe.
class RecordLayer {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  static constexpr size_t kMaxRecordsPerKey = 1 << 16;
  using Secret = std::array<unsigned char, 32>;

  explicit RecordLayer(const Secret& traffic_secret) { set_secret(traffic_secret); }
  ~RecordLayer();

  // Appends `plaintext` to `output` as records, with a KeyUpdate whenever the key has reached its limit.
  void encrypt_bytes(std::string_view plaintext, ByteQueue& output);
  // Appends the content of each complete, authentic record to `plaintext`, and keeps an incomplete last one for the
  // next call. An error is final.
  absl::Status decrypt_bytes(std::string_view input, ByteQueue& plaintext);

 private:
  void set_secret(const Secret& secret);
  AesGcm::Nonce take_nonce();
  void append_record(char type, std::string_view content, ByteQueue& output);
  absl::Status decrypt_record(std::string_view record, ByteQueue& plaintext);

  Secret secret_;
  Secret iv_;  // Only as many bytes as a nonce has are used.
  std::unique_ptr<AesGcm> cipher_;
  uint64_t sequence_number_ = 0;
  std::string partial_record_;
};

}  // namespace handoff
