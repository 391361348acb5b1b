#include "net/record_layer.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "base/check.h"

namespace handoff {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = 5;  // The outer content type, the legacy version and the length.
constexpr size_t kMaxContentBytes = 1 << 14;
constexpr size_t kTrailerBytes = 1 + AesGcm::kTagBytes;  // The inner content type and the tag.
constexpr size_t kMaxRecordBytes = kHeaderBytes + kMaxContentBytes + kTrailerBytes;  // Padding counts as content.
constexpr char kHandshakeType = 22;
constexpr char kApplicationDataType = 23;
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;  // With update_not_requested.

// HKDF-Expand-Label with an empty context. The first `size_bytes` are the result.
RecordLayer::Secret expand_label(const RecordLayer::Secret& secret, std::string_view label, char size_bytes) {
  const std::string info =
      fmt::format("{}{}{}tls13 {}{}\1", '\0', size_bytes, static_cast<char>(6 + label.size()), label, '\0');
  RecordLayer::Secret result;
  HANDOFF_CHECK(
      HMAC(EVP_sha256(), secret.data(), secret.size(), as_unsigned(info), info.size(), result.data(), nullptr),
      "cannot derive label={}", label);
  return result;
}

// Returns the size of the record that `bytes` begins, or kHeaderBytes while its header is incomplete.
size_t get_record_size(std::string_view bytes) {
  return kHeaderBytes + (bytes.size() < kHeaderBytes ? 0 : as_unsigned(bytes)[3] << 8 | as_unsigned(bytes)[4]);
}

}  // namespace

RecordLayer::~RecordLayer() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void RecordLayer::set_secret(const Secret& secret) {
  Secret key = expand_label(secret, "key", AesGcm::kKeyBytes);
  cipher_ = AesGcm::create(key.data());
  OPENSSL_cleanse(key.data(), key.size());
  iv_ = expand_label(secret, "iv", sizeof(AesGcm::Nonce));
  secret_ = secret;
  sequence_number_ = 0;
}

AesGcm::Nonce RecordLayer::take_nonce() {
  AesGcm::Nonce nonce;
  uint64_t number = sequence_number_++;
  for (size_t index = nonce.size(); index-- > 0; number >>= 8) nonce[index] = iv_[index] ^ static_cast<uint8_t>(number);
  return nonce;
}

void RecordLayer::append_record(char type, std::string_view content, ByteQueue& output) {
  const size_t body_bytes = content.size() + kTrailerBytes;
  char* const record = output.reserve_bytes(kHeaderBytes + body_bytes);
  std::ranges::copy(std::array<char, kHeaderBytes>{kApplicationDataType, 3, 3, static_cast<char>(body_bytes >> 8),
                                                   static_cast<char>(body_bytes)},
                    record);
  cipher_->encrypt_message(take_nonce(), {record, kHeaderBytes}, std::array{content, std::string_view(&type, 1)},
                           record + kHeaderBytes);
  output.commit_bytes(kHeaderBytes + body_bytes);
}

void RecordLayer::encrypt_bytes(std::string_view plaintext, ByteQueue& output) {
  output.reserve_bytes(plaintext.size() + (plaintext.size() / kMaxContentBytes + 1) * (kHeaderBytes + kTrailerBytes));
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentBytes) {
    if (sequence_number_ == kMaxRecordsPerKey) {
      append_record(kHandshakeType, kKeyUpdate, output);
      set_secret(expand_label(secret_, "traffic upd", sizeof(Secret)));
    }
    append_record(kApplicationDataType, plaintext.substr(offset, kMaxContentBytes), output);
  }
}

absl::Status RecordLayer::decrypt_record(std::string_view record, ByteQueue& plaintext) {
  const std::string_view body = record.substr(kHeaderBytes);
  char* const output = plaintext.reserve_bytes(body.size());
  // The header is the associated data, so the tag also vouches for its type, version and length.
  if (body.size() < kTrailerBytes ||
      !cipher_->decrypt_message(take_nonce(), record.substr(0, kHeaderBytes), body, output)) {
    return absl::UnavailableError("TLS error: a record fails its authentication");
  }
  std::string_view content(output, body.size() - AesGcm::kTagBytes);
  while (content.size() > 1 && content.back() == 0) content.remove_suffix(1);  // Padding.
  const char type = content.back();
  content.remove_suffix(1);
  if (type == kApplicationDataType) {
    plaintext.commit_bytes(content.size());
  } else if (type == kHandshakeType && content == kKeyUpdate) {
    set_secret(expand_label(secret_, "traffic upd", sizeof(Secret)));
  } else {
    return absl::UnavailableError(fmt::format("TLS error: unexpected record with content_type={}", int{type}));
  }
  return absl::OkStatus();
}

absl::Status RecordLayer::decrypt_bytes(std::string_view input, ByteQueue& plaintext) {
  plaintext.reserve_bytes(partial_record_.size() + input.size());
  while (!input.empty()) {
    const size_t size_bytes = get_record_size(input);
    if (partial_record_.empty() && size_bytes <= std::min(input.size(), kMaxRecordBytes)) {
      HANDOFF_RETURN_IF_ERROR(decrypt_record(input.substr(0, size_bytes), plaintext));
      input.remove_prefix(size_bytes);
      continue;
    }
    const std::string_view part = input.substr(0, get_record_size(partial_record_) - partial_record_.size());
    partial_record_ += part;
    input.remove_prefix(part.size());
    const size_t record_bytes = get_record_size(partial_record_);
    if (record_bytes > kMaxRecordBytes) {
      return absl::UnavailableError(
          fmt::format("TLS error: a record has size_bytes={}, above the limit of {}", record_bytes, kMaxRecordBytes));
    }
    if (partial_record_.size() < record_bytes) continue;
    HANDOFF_RETURN_IF_ERROR(decrypt_record(partial_record_, plaintext));
    partial_record_.clear();
  }
  if (partial_record_.empty()) partial_record_.shrink_to_fit();  // An idle connection holds no buffer.
  return absl::OkStatus();
}

}  // namespace handoff
