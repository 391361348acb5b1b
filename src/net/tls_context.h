#pragma once

#include <array>
#include <memory>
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

// TLS 1.3 settings with a pre-shared key derived from the cluster secret. Copies are cheap and share one OpenSSL
// context. Thread-safe.
class TlsContext {
 public:
  explicit TlsContext(std::string_view secret);

 private:
  friend class TlsSession;

  std::shared_ptr<ssl_ctx_st> context_;
  std::array<unsigned char, 32> key_;
};

}  // namespace handoff
