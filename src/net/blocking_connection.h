#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "net/address.h"
#include "net/tls_context.h"

namespace handoff {

// The connecting side of a Connection, with blocking calls. Not thread-safe.
//
// A call fails with kDeadlineExceeded once no byte has moved for `timeout_us`; the connection stays usable. Any other
// error is final. kUnauthenticated: the peer rejected the secret.
class BlockingConnection {
 public:
  static absl::StatusOr<std::unique_ptr<BlockingConnection>> connect(const TlsContext& tls, const Address& address,
                                                                     PeerRole role, TimeUs timeout_us);
  ~BlockingConnection();

  // These return once the kernel has taken the frame.
  absl::Status send_frame(std::string_view frame, TimeUs timeout_us);
  absl::Status send_message(const google::protobuf::MessageLite& message, TimeUs timeout_us);

  absl::StatusOr<std::string> receive_frame(TimeUs timeout_us);
  absl::Status receive_message(google::protobuf::MessageLite* message, TimeUs timeout_us);

 private:
  struct State;
  BlockingConnection();

  std::unique_ptr<State> state_;
};

}  // namespace handoff
