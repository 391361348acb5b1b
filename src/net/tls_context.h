#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <string_view>

struct ssl_ctx_st;

namespace handoff {

// What the connecting side is. It is the TLS pre-shared key identity, so the handshake authenticates it.
enum class PeerRole {
  kWorker,  // A worker, to the scheduler.
  kClient,  // A client, to the scheduler.
  kData,    // A worker or a client, to a data port.
  kMember,  // Anyone, to a member of a scheduler group: see protocol/group.proto.
};

// TLS 1.3 settings with a pre-shared key derived from the cluster secret. Copies are cheap and share the key and
// one OpenSSL context. Thread-safe.
class TlsContext {
 public:
  explicit TlsContext(std::string_view secret);

  // Applies to the later handshakes of all copies.
  void replace_secret(std::string_view secret);
  bool has_secret(std::string_view secret) const { return get_key() == derive_key(secret); }

 private:
  friend class TlsSession;

  using Key = std::array<unsigned char, 32>;
  struct SharedKey {
    std::mutex mutex;
    Key key;
  };

  static Key derive_key(std::string_view secret);
  Key get_key() const;

  std::shared_ptr<ssl_ctx_st> context_;
  std::shared_ptr<SharedKey> key_ = std::make_shared<SharedKey>();
};

}  // namespace handoff
