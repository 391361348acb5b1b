#pragma once

#include <functional>

#include "net/socket.h"

namespace handoff {

// Calls `on_resolved` from `io_context` with the result of resolve_address. Each address has a thread of its own, so
// a lookup that times out delays neither the others nor the destruction of `io_context`. If no further thread can
// start, lookups wait for an existing one.
void resolve_address_async(asio::io_context& io_context, const Address& address,
                           std::function<void(Endpoints)> on_resolved);

}  // namespace handoff
