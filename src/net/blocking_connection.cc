#include "net/blocking_connection.h"

#include <fmt/format.h>

#include <deque>

#include "base/timeout.h"
#include "base/units.h"
#include "net/connection.h"

namespace handoff {

struct BlockingConnection::State {
  // Runs the connection until `is_done` holds.
  template <typename Predicate>
  absl::Status wait_until(Predicate is_done, TimeUs timeout_us) {
    const auto get_progress = [&] {
      return std::pair(connection->get_received_bytes(), connection->get_queued_bytes());
    };
    SlicedTimeout timeout(timeout_us);
    while (!is_done()) {
      if (!error.ok()) return error;
      const auto progress = get_progress();
      io_context.restart();
      // The poll finds bytes that arrived while this process was stopped past the end of the slice.
      const bool has_run = io_context.run_one_for(timeout.get_slice()) > 0 || io_context.poll_one() > 0;
      if (get_progress() != progress) timeout = SlicedTimeout(timeout_us);
      if (timeout.has_expired() && !has_run) {
        return absl::DeadlineExceededError(
            fmt::format("{}: no response within {}", peer_name, format_duration(timeout_us)));
      }
    }
    return absl::OkStatus();
  }

  absl::Status flush(TimeUs timeout_us) {
    HANDOFF_RETURN_IF_ERROR(error);
    connection->flush();
    return wait_until([&] { return connection->get_queued_bytes() == 0; }, timeout_us);
  }

  asio::io_context io_context{1};
  std::shared_ptr<Connection> connection;
  std::string peer_name;
  std::deque<std::string> frames;
  absl::Status error;
  bool is_connected = false;
};

BlockingConnection::BlockingConnection() : state_(std::make_unique<State>()) {}

BlockingConnection::~BlockingConnection() = default;

absl::StatusOr<std::unique_ptr<BlockingConnection>> BlockingConnection::connect(const TlsContext& tls,
                                                                                const Address& address, PeerRole role,
                                                                                TimeUs timeout_us) {
  std::unique_ptr<BlockingConnection> result(new BlockingConnection());
  State* const state = result->state_.get();
  state->peer_name = format_address(address);
  state->connection = Connection::connect(
      state->io_context, tls, address, role,
      {.on_connected = [state] { state->is_connected = true; },
       .on_frame = [state](std::string_view frame) { state->frames.emplace_back(frame); },
       .on_closed = [state](const absl::Status& cause) { state->error = add_context(cause, state->peer_name); }},
      {.handshake_timeout_us = timeout_us});
  HANDOFF_RETURN_IF_ERROR(state->wait_until([&] { return state->is_connected; }, timeout_us));
  return result;
}

absl::Status BlockingConnection::send_frame(std::string_view frame, TimeUs timeout_us) {
  state_->connection->queue_frame(frame);
  return state_->flush(timeout_us);
}

absl::Status BlockingConnection::send_message(const google::protobuf::MessageLite& message, TimeUs timeout_us) {
  state_->connection->queue_message(message);
  return state_->flush(timeout_us);
}

absl::StatusOr<std::string> BlockingConnection::receive_frame(TimeUs timeout_us) {
  HANDOFF_RETURN_IF_ERROR(state_->wait_until([&] { return !state_->frames.empty(); }, timeout_us));
  std::string frame = std::move(state_->frames.front());
  state_->frames.pop_front();
  return frame;
}

absl::Status BlockingConnection::receive_message(google::protobuf::MessageLite* message, TimeUs timeout_us) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string frame, receive_frame(timeout_us));
  if (message->ParseFromString(frame)) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{}: frame of {} bytes is not a valid {}", state_->peer_name, frame.size(), message->GetTypeName()));
}

}  // namespace handoff
