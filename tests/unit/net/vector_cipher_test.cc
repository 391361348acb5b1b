#include "net/vector_cipher.h"

#include <openssl/evp.h>
#include <openssl/provider.h>

#include <optional>

#include "../base/test_support.h"

namespace handoff {
namespace {

constexpr int kTagBytes = 16;

const unsigned char* as_unsigned(const std::string& bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Makes the calls of OpenSSL's record layer. A sealed record ends with its tag. Returns nullopt if a call fails.
std::optional<std::string> process_record(const EVP_CIPHER* cipher, bool encrypts, uint32_t seed,
                                          const std::string& header, std::string record) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = owner.get();
  if (encrypts) record.resize(record.size() + kTagBytes);
  const int text_bytes = static_cast<int>(record.size()) - kTagBytes;
  auto* const text = reinterpret_cast<unsigned char*>(record.data());
  int count = 0;
  if (EVP_CipherInit_ex(context, cipher, nullptr, as_unsigned(generate_bytes(16, seed)), nullptr, encrypts) &&
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, as_unsigned(generate_bytes(12, ~seed)), encrypts) &&
      (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, text + text_bytes) > 0) &&
      EVP_CipherUpdate(context, nullptr, &count, as_unsigned(header), static_cast<int>(header.size())) &&
      EVP_CipherUpdate(context, text, &count, text, text_bytes) && EVP_CipherFinal_ex(context, text, &count) &&
      (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, text + text_bytes) > 0)) {
    return encrypts ? record : record.substr(0, text_bytes);
  }
  return std::nullopt;
}

TEST(VectorCipherTest, AgreesWithOpenSslAndRejectsChangedRecords) {
  const char* const property_query = register_vector_cipher();
  if (property_query == nullptr) GTEST_SKIP() << "the processor lacks VAES with AVX-512";
  const std::shared_ptr<EVP_CIPHER> cipher(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", property_query), EVP_CIPHER_free);
  const std::shared_ptr<EVP_CIPHER> reference(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", "provider=default"),
                                              EVP_CIPHER_free);
  ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())), "handoff");
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    const std::string text = generate_bytes(seed < 1000 ? seed : random() % 17'000, seed);
    std::string record = process_record(cipher.get(), true, seed, "12345", text).value();
    ASSERT_EQ(process_record(reference.get(), true, seed, "12345", text), record);
    ASSERT_EQ(process_record(cipher.get(), false, seed, "12345", record), text);
    ASSERT_EQ(process_record(cipher.get(), false, seed, "12346", record), std::nullopt);
    record[random() % record.size()] ^= 1 << random() % 8;
    ASSERT_EQ(process_record(cipher.get(), false, seed, "12345", record), std::nullopt);
  }
}

}  // namespace
}  // namespace handoff
