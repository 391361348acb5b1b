#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace handoff {
namespace {

// Indexed by PeerRole.
constexpr std::string_view kIdentities[] = {"handoff/1/worker", "handoff/1/client", "handoff/1/data",
                                            "handoff/1/member"};
constexpr std::string_view kKeyLabel = "handoff TLS pre-shared key 1";
// An ALPN protocol list with one name, which its length precedes.
constexpr std::string_view kPlaintextProtocols = "\x11plaintext-replies";
constexpr unsigned char kAes128GcmSha256[] = {0x13, 0x01};
// A valid handshake takes about 400 bytes in each direction.
constexpr size_t kMaxHandshakeBytes = 4096;

std::string_view as_view(const unsigned char* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// Requires that the thread's error queue was empty before the call that failed, as SSL_get_error does.
absl::Status take_openssl_error() {
  const unsigned long error = ERR_get_error();
  const int reason = ERR_GET_REASON(error);
  if (reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
      reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR) {
    return absl::UnauthenticatedError("authentication failed: the two access files have different secrets");
  }
  const char* const description = ERR_reason_error_string(error);
  return absl::UnavailableError(
      fmt::format("TLS error: {}", description == nullptr ? "closed by the peer" : description));
}

}  // namespace

struct TlsSession::OpenSslCallbacks {
  static TlsSession& get_session(const SSL* ssl) { return *static_cast<TlsSession*>(SSL_get_app_data(ssl)); }

  static SSL_SESSION* make_psk(SSL* ssl) {
    const auto key = get_session(ssl).tls_.get_key();
    SSL_SESSION* const psk = SSL_SESSION_new();
    HANDOFF_CHECK(psk != nullptr && SSL_SESSION_set1_master_key(psk, key.data(), key.size()) &&
                      SSL_SESSION_set_cipher(psk, SSL_CIPHER_find(ssl, kAes128GcmSha256)) &&
                      SSL_SESSION_set_protocol_version(psk, TLS1_3_VERSION),
                  "{}", take_openssl_error().ToString());
    return psk;
  }

  static int offer_psk(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* size, SSL_SESSION** psk) {
    const std::string_view name = kIdentities[static_cast<int>(get_session(ssl).role_)];
    *identity = as_unsigned(name);
    *size = name.size();
    *psk = make_psk(ssl);
    return 1;
  }

  static int find_psk(SSL* ssl, const unsigned char* identity, size_t size, SSL_SESSION** psk) {
    const auto* const match = std::ranges::find(kIdentities, as_view(identity, size));
    *psk = nullptr;
    if (match != std::end(kIdentities)) {
      get_session(ssl).role_ = static_cast<PeerRole>(match - kIdentities);
      *psk = make_psk(ssl);
    }
    return 1;
  }

  static int select_protocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                             const unsigned char* offered, unsigned offered_size, void*) {
    if (!get_session(ssl).allow_plaintext_replies_ || as_view(offered, offered_size) != kPlaintextProtocols) {
      return SSL_TLSEXT_ERR_NOACK;
    }
    *selected = offered + 1;
    *selected_size = offered[0];
    return SSL_TLSEXT_ERR_OK;
  }

  // The line is in the SSLKEYLOGFILE format: a label, the client's random value and the secret in hexadecimal.
  static void take_secret(const SSL* ssl, const char* text) {
    const std::string_view line = text;
    const bool is_from_server = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
    if (!is_from_server && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
    RecordLayer::Secret secret;
    size_t size_bytes = 0;
    HANDOFF_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size_bytes, text + line.rfind(' ') + 1, 0) &&
                      size_bytes == secret.size(),
                  "a traffic secret has size_bytes={}", size_bytes);
    TlsSession& session = get_session(ssl);
    (is_from_server == session.is_server_ ? session.sender_ : session.receiver_).emplace(secret);
    OPENSSL_cleanse(secret.data(), secret.size());
  }

  static int read_input(BIO* bio, char* bytes, size_t capacity, size_t* count) {
    std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    *count = input.copy(bytes, capacity);
    input.remove_prefix(*count);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count > 0;
  }

  static int write_output(BIO* bio, const char* bytes, size_t size, size_t* count) {
    static_cast<TlsSession*>(BIO_get_data(bio))->output_->append_bytes({bytes, size});
    *count = size;
    return 1;
  }

  static const BIO_METHOD* get_bio_method() {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* const created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "handoff");
      HANDOFF_CHECK(created != nullptr, "{}", take_openssl_error().ToString());
      BIO_meth_set_read_ex(created, read_input);
      BIO_meth_set_write_ex(created, write_output);
      BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return created;
    }();
    return method;
  }
};

TlsContext::TlsContext(std::string_view secret) {
  // The machine's openssl.cnf could load shared libraries into this static program. Threads may outlive main.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr);
  context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = context_.get();
  HANDOFF_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                    SSL_CTX_set1_groups_list(context, "X25519") && SSL_CTX_set_num_tickets(context, 0),
                "{}", take_openssl_error().ToString());
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_keylog_callback(context, TlsSession::OpenSslCallbacks::take_secret);
  SSL_CTX_set_psk_use_session_callback(context, TlsSession::OpenSslCallbacks::offer_psk);
  SSL_CTX_set_psk_find_session_callback(context, TlsSession::OpenSslCallbacks::find_psk);
  SSL_CTX_set_alpn_select_cb(context, TlsSession::OpenSslCallbacks::select_protocol, nullptr);
  replace_secret(secret);
}

TlsContext::Key TlsContext::derive_key(std::string_view secret) {
  Key key{};
  HANDOFF_CHECK(
      HMAC(EVP_sha256(), secret.data(), secret.size(), as_unsigned(kKeyLabel), kKeyLabel.size(), key.data(), nullptr),
      "{}", take_openssl_error().ToString());
  return key;
}

void TlsContext::replace_secret(std::string_view secret) {
  const std::lock_guard lock(key_->mutex);
  key_->key = derive_key(secret);
}

TlsContext::Key TlsContext::get_key() const {
  const std::lock_guard lock(key_->mutex);
  return key_->key;
}

TlsSession::TlsSession(const TlsContext& tls, std::optional<PeerRole> role, bool allow_plaintext_replies,
                       ByteQueue* output)
    : tls_(tls),
      is_server_(!role),
      allow_plaintext_replies_(allow_plaintext_replies),
      role_(role.value_or(PeerRole::kData)),
      output_(output),
      ssl_(SSL_new(tls.context_.get())) {
  BIO* const bio = BIO_new(OpenSslCallbacks::get_bio_method());
  HANDOFF_CHECK(ssl_ != nullptr && bio != nullptr, "{}", take_openssl_error().ToString());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
  if (is_server_) {
    SSL_set_accept_state(ssl_);
  } else {
    SSL_set_connect_state(ssl_);
    // No certificate authority is trusted, so a peer that offers a certificate instead of the key fails.
    SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
    if (allow_plaintext_replies) {
      // Unlike the other functions, this one returns 0 on success.
      HANDOFF_CHECK(SSL_set_alpn_protos(ssl_, as_unsigned(kPlaintextProtocols), kPlaintextProtocols.size()) == 0, "{}",
                    take_openssl_error().ToString());
    }
  }
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

absl::Status TlsSession::advance_handshake() {
  ERR_clear_error();
  const size_t available_bytes = input_.size();
  const int result = SSL_do_handshake(ssl_);
  handshake_bytes_ += available_bytes - input_.size();
  if (result != 1) {
    if (SSL_get_error(ssl_, result) != SSL_ERROR_WANT_READ) return take_openssl_error();
    if (handshake_bytes_ <= kMaxHandshakeBytes) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("TLS handshake exceeds {} bytes", kMaxHandshakeBytes));
  }
  if (!SSL_session_reused(ssl_)) return absl::UnauthenticatedError("the peer did not use the pre-shared key");
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(ssl_, &protocol, &protocol_size);
  has_plaintext_replies_ = allow_plaintext_replies_ && protocol_size > 0;
  // Without read-ahead and session tickets, OpenSSL has neither read nor written a record with the traffic keys.
  HANDOFF_CHECK(sender_ && receiver_ && !SSL_has_pending(ssl_), "the handshake ended with is_server={}", is_server_);
  SSL_free(std::exchange(ssl_, nullptr));
  return absl::OkStatus();
}

absl::Status TlsSession::process_input(std::string_view input, ByteQueue& plaintext) {
  input_ = input;
  if (!is_established()) HANDOFF_RETURN_IF_ERROR(advance_handshake());
  if (!is_established() || input_.empty()) return absl::OkStatus();
  if (!receives_plaintext()) return receiver_->decrypt_bytes(input_, plaintext);
  plaintext.append_bytes(input_);
  return absl::OkStatus();
}

}  // namespace handoff
