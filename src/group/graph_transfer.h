// Copies one stored graph between members, outside the log. A member that is elected without an intact copy needs this
// when no other one is current, as after a restart of all three.
#pragma once

#include <string>
#include <string_view>

#include "net/connection.h"

namespace handoff {

// Answers MemberRequest.graph_token. The caller keeps `connection` until the peer closes it.
void send_graph(Connection& connection, std::string_view bytes);

// Blocks until the graph has arrived, or the member at `address` has closed the connection or been silent for 5 s.
absl::StatusOr<std::string> fetch_graph(const TlsContext& tls, const Address& address, const std::string& token);

}  // namespace handoff
