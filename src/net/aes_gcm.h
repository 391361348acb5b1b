#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>

namespace handoff {

// AES-128-GCM with one key. Not thread-safe.
class AesGcm {
 public:
  static constexpr size_t kKeyBytes = 16;
  static constexpr size_t kTagBytes = 16;
  using Nonce = std::array<unsigned char, 12>;

  // Uses Intel's IPsec library on processors that have VAES with AVX-512, unless `prefers_openssl`. OpenSSL 3.0 does
  // not use those instructions. `key` has kKeyBytes. See journal/cipher-speed.md.
  static std::unique_ptr<AesGcm> create(const unsigned char* key, bool prefers_openssl = false);
  virtual ~AesGcm() = default;

  // Writes the ciphertext of the concatenated `parts`, and then the tag, to `output`.
  virtual void encrypt_message(const Nonce& nonce, std::string_view associated_data,
                               std::span<const std::string_view> parts, char* output) = 0;
  // `message` ends with its tag. Returns whether it is authentic; otherwise the bytes at `output` must not be used.
  [[nodiscard]] virtual bool decrypt_message(const Nonce& nonce, std::string_view associated_data,
                                             std::string_view message, char* output) = 0;
};

inline const unsigned char* as_unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace handoff
