#include "net/aes_gcm.h"

#include <openssl/evp.h>

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053  // Its macros have short names without a prefix.
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"

namespace handoff {
namespace {

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const unsigned char* key) {
    HANDOFF_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key, nullptr),
                  "cannot set up cipher={}", "AES-128-GCM");
  }

  void encrypt_message(const Nonce& nonce, std::string_view associated_data, std::span<const std::string_view> parts,
                       char* output) override {
    bool is_ok = start_message(nonce, associated_data, /*encrypts=*/true);
    for (const std::string_view part : parts) {
      is_ok = is_ok && add_bytes(part, output);
      output += part.size();
    }
    HANDOFF_CHECK(
        is_ok && finish_message() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, output) > 0,
        "cannot encrypt with cipher={}", "AES-128-GCM");
  }

  bool decrypt_message(const Nonce& nonce, std::string_view associated_data, std::string_view message,
                       char* output) override {
    std::array<char, kTagBytes> tag;
    message.remove_suffix(message.copy(tag.data(), kTagBytes, message.size() - kTagBytes));
    return start_message(nonce, associated_data, /*encrypts=*/false) && add_bytes(message, output) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) > 0 && finish_message();
  }

 private:
  bool start_message(const Nonce& nonce, std::string_view associated_data, bool encrypts) {
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypts) &&
           add_bytes(associated_data, nullptr);
  }

  bool add_bytes(std::string_view bytes, char* output) {
    int count = 0;
    return bytes.empty() || EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(output), &count,
                                             as_unsigned(bytes), static_cast<int>(bytes.size()));
  }

  bool finish_message() {
    int count = 0;
    unsigned char unused_output = 0;
    return EVP_CipherFinal_ex(context_.get(), &unused_output, &count);
  }

  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__

// Returns null if the processor lacks the instructions. Only its function pointers are used, so threads can share it.
IMB_MGR* get_vector_manager() {
  static IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) return nullptr;
    IMB_MGR* const created = alloc_mb_mgr(0);
    init_mb_mgr_avx512(created);
    HANDOFF_CHECK(imb_get_errno(created) == 0, "{}", imb_get_strerror(imb_get_errno(created)));
    return created;
  }();
  return manager;
}

class VectorAesGcm final : public AesGcm {
 public:
  explicit VectorAesGcm(const unsigned char* key) { IMB_AES128_GCM_PRE(manager_, key, &key_); }
  ~VectorAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void encrypt_message(const Nonce& nonce, std::string_view associated_data, std::span<const std::string_view> parts,
                       char* output) override {
    auto* position = reinterpret_cast<unsigned char*>(output);
    gcm_context_data context;
    IMB_AES128_GCM_INIT(manager_, &key_, &context, nonce.data(), as_unsigned(associated_data), associated_data.size());
    for (const std::string_view part : parts) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &context, position, as_unsigned(part), part.size());
      position += part.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &context, position, kTagBytes);
  }

  bool decrypt_message(const Nonce& nonce, std::string_view associated_data, std::string_view message,
                       char* output) override {
    const size_t text_bytes = message.size() - kTagBytes;
    gcm_context_data context;
    std::array<unsigned char, kTagBytes> expected_tag;
    IMB_AES128_GCM_DEC(manager_, &key_, &context, reinterpret_cast<unsigned char*>(output), as_unsigned(message),
                       text_bytes, nonce.data(), as_unsigned(associated_data), associated_data.size(),
                       expected_tag.data(), kTagBytes);
    return CRYPTO_memcmp(expected_tag.data(), message.data() + text_bytes, kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_;
  IMB_MGR* const manager_ = get_vector_manager();
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create(const unsigned char* key, [[maybe_unused]] bool prefers_openssl) {
#ifdef __x86_64__
  if (!prefers_openssl && get_vector_manager() != nullptr) return std::make_unique<VectorAesGcm>(key);
#endif
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace handoff
