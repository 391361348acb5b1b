#include "group/graph_transfer.h"

#include <optional>

#include "protocol/group.pb.h"

namespace handoff {
namespace {

constexpr size_t kFrameBytes = 1 << 20;
constexpr auto kSilenceTimeout = std::chrono::seconds(5);

}  // namespace

void send_graph(Connection& connection, std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kFrameBytes) {
    connection.queue_frame(bytes.substr(offset, kFrameBytes));
  }
  connection.send_frame("");
}

absl::StatusOr<std::string> fetch_graph(const TlsContext& tls, const Address& address, const std::string& token) {
  asio::io_context io_context(1);
  std::string bytes;
  std::optional<absl::Status> result;
  const auto finish_fetch = [&](const absl::Status& status) {
    if (!result) result = status;
    io_context.stop();
  };
  const auto handle_frame = [&](std::string_view frame) {
    bytes += frame;
    if (frame.empty()) finish_fetch(absl::OkStatus());
  };
  const std::shared_ptr<Connection> connection = Connection::connect(
      io_context, tls, address, PeerRole::kMember, {.on_frame = handle_frame, .on_closed = finish_fetch});
  pb::MemberRequest request;
  request.set_graph_token(token);
  connection->send_message(request);
  while (!result) {
    const uint64_t received_bytes = connection->get_received_bytes();
    io_context.run_for(kSilenceTimeout);
    if (!result && connection->get_received_bytes() == received_bytes) {
      return absl::DeadlineExceededError("the member does not answer");
    }
  }
  HANDOFF_RETURN_IF_ERROR(*result);
  return bytes;
}

}  // namespace handoff
