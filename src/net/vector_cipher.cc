#include "net/vector_cipher.h"

#ifndef __x86_64__

const char* handoff::register_vector_cipher() { return nullptr; }

#else

#define NO_COMPAT_IMB_API_053  // Its macros have short names without a prefix.
#include <intel-ipsec-mb.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <initializer_list>
#include <utility>

#include "base/check.h"

namespace handoff {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

IMB_MGR* manager = nullptr;  // Only its function pointers are used, so threads can share it.

// The functions below implement provider-cipher(7ssl). Each message is one initialization with a nonce, at most one
// update with associated data, any number of updates with text, and a finalization.
struct CipherContext {
  enum class Phase { kNeedsNonce, kHasNonce, kRunning };

  alignas(64) gcm_key_data key;
  gcm_context_data message;
  std::array<unsigned char, kNonceBytes> nonce;
  std::array<unsigned char, kTagBytes> tag;
  Phase phase = Phase::kNeedsNonce;
  bool has_key = false;
  bool has_tag = false;
  bool is_encrypting = false;
};
using enum CipherContext::Phase;

void* create_context(void* /*provider*/) { return new CipherContext; }

void destroy_context(void* context) {
  OPENSSL_cleanse(context, sizeof(CipherContext));
  delete static_cast<CipherContext*>(context);
}

int write_parameters(OSSL_PARAM* parameters, std::initializer_list<std::pair<const char*, size_t> > values) {
  for (const auto& [name, value] : values) {
    OSSL_PARAM* const parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && !OSSL_PARAM_set_size_t(parameter, value)) return 0;
  }
  return 1;
}

int get_cipher_parameters(OSSL_PARAM* parameters) {
  return write_parameters(parameters, {{OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                       {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
                                       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
                                       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                       {OSSL_CIPHER_PARAM_AEAD, 1},
                                       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}});
}

int get_context_parameters(CipherContext* context, OSSL_PARAM* parameters) {
  OSSL_PARAM* const tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return get_cipher_parameters(parameters);
  return context->is_encrypting && context->has_tag && OSSL_PARAM_set_octet_string(tag, context->tag.data(), kTagBytes);
}

int set_context_parameters(CipherContext* context, const OSSL_PARAM* parameters) {
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (context->is_encrypting || tag->data == nullptr || tag->data_size != kTagBytes) return 0;
    std::memcpy(context->tag.data(), tag->data, kTagBytes);
    context->has_tag = true;
  }
  size_t nonce_bytes = kNonceBytes;
  const OSSL_PARAM* const length = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_IVLEN);
  return (length == nullptr || OSSL_PARAM_get_size_t(length, &nonce_bytes)) && nonce_bytes == kNonceBytes;
}

template <bool kIsEncrypting>
int initialize_context(CipherContext* context, const unsigned char* key, size_t key_bytes, const unsigned char* nonce,
                       size_t nonce_bytes, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes)) return 0;
  if (key != nullptr) IMB_AES128_GCM_PRE(manager, key, &context->key);
  if (nonce != nullptr) std::memcpy(context->nonce.data(), nonce, kNonceBytes);
  context->phase = nonce != nullptr ? kHasNonce : kNeedsNonce;
  context->has_key |= key != nullptr;
  context->has_tag = false;
  context->is_encrypting = kIsEncrypting;
  return set_context_parameters(context, parameters);
}

bool start_message(CipherContext* context, const unsigned char* associated_data, size_t size_bytes) {
  if (!context->has_key || context->phase != kHasNonce) return false;
  IMB_AES128_GCM_INIT(manager, &context->key, &context->message, context->nonce.data(), associated_data, size_bytes);
  context->phase = kRunning;
  return true;
}

int update_message(CipherContext* context, unsigned char* output, size_t* output_bytes, size_t capacity_bytes,
                   const unsigned char* input, size_t size_bytes) {
  *output_bytes = size_bytes;
  if (output == nullptr) return start_message(context, input, size_bytes);
  if (capacity_bytes < size_bytes || (context->phase != kRunning && !start_message(context, nullptr, 0))) return 0;
  const auto update = context->is_encrypting ? manager->gcm128_enc_update : manager->gcm128_dec_update;
  update(&context->key, &context->message, output, input, size_bytes);
  return 1;
}

int finish_message(CipherContext* context, unsigned char* /*output*/, size_t* output_bytes, size_t /*capacity_bytes*/) {
  *output_bytes = 0;
  if (std::exchange(context->phase, kNeedsNonce) != kRunning) return 0;
  if (context->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &context->key, &context->message, context->tag.data(), kTagBytes);
    context->has_tag = true;
    return 1;
  }
  std::array<unsigned char, kTagBytes> expected_tag;
  IMB_AES128_GCM_DEC_FINALIZE(manager, &context->key, &context->message, expected_tag.data(), kTagBytes);
  return context->has_tag && CRYPTO_memcmp(expected_tag.data(), context->tag.data(), kTagBytes) == 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* disables_caching) {
  static const OSSL_DISPATCH kFunctions[] = {make_dispatch(OSSL_FUNC_CIPHER_NEWCTX, create_context),
                                             make_dispatch(OSSL_FUNC_CIPHER_FREECTX, destroy_context),
                                             make_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_context<true>),
                                             make_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_context<false>),
                                             make_dispatch(OSSL_FUNC_CIPHER_UPDATE, update_message),
                                             make_dispatch(OSSL_FUNC_CIPHER_FINAL, finish_message),
                                             make_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_parameters),
                                             make_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
                                             make_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
                                             {}};
  static const OSSL_ALGORITHM kAlgorithms[] = {{"AES-128-GCM:id-aes128-GCM", "provider=handoff", kFunctions}, {}};
  *disables_caching = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** functions, void**) {
  static const OSSL_DISPATCH kFunctions[] = {make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), {}};
  *functions = kFunctions;
  return 1;
}

const char* load_provider() {
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) return nullptr;
  manager = alloc_mb_mgr(0);
  init_mb_mgr_avx512(manager);
  HANDOFF_CHECK(imb_get_errno(manager) == 0, "{}", imb_get_strerror(imb_get_errno(manager)));
  HANDOFF_CHECK(OSSL_PROVIDER_add_builtin(nullptr, "handoff", initialize_provider) &&
                    OSSL_PROVIDER_try_load(nullptr, "handoff", /*retain_fallbacks=*/1),
                "cannot load OpenSSL provider={}", "handoff");
  return "?provider=handoff";
}

}  // namespace

const char* register_vector_cipher() {
  static const char* const property_query = load_provider();
  return property_query;
}

}  // namespace handoff

#endif
