#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <memory>

#include "net/socket.h"

namespace handoff {

// Opens a TCP connection to whichever endpoint of one server accepts first. An endpoint that does not answer delays
// the next one only briefly, as in Happy Eyeballs. Has no timeout. Not thread-safe.
class Connector : public std::enable_shared_from_this<Connector> {
 public:
  // Runs once from the io_context, with the connected socket or the last error.
  using Callback = std::function<void(absl::StatusOr<FileDescriptor>)>;

  Connector(asio::io_context& io_context, Callback on_done)
      : io_context_(io_context), timer_(io_context), on_done_(std::move(on_done)) {}

  // Requires at least one address.
  void start_connecting(const std::vector<Address>& addresses);

  // Closes the sockets and drops the callback.
  void cancel_attempts();

  // The endpoints that have been resolved so far.
  const std::vector<Endpoint>& get_endpoints() const { return endpoints_; }

 private:
  using Socket = asio::posix::stream_descriptor;

  void start_next_attempt();
  absl::Status start_attempt(const Endpoint& endpoint);
  void report_result(absl::StatusOr<FileDescriptor> result);

  asio::io_context& io_context_;
  asio::steady_timer timer_;
  Callback on_done_;  // Empty after the result or a cancellation.
  std::vector<Endpoint> endpoints_;
  std::list<Socket> attempts_;
  absl::Status last_error_;
  size_t next_endpoint_index_ = 0;
  size_t unresolved_count_ = 0;
  bool is_next_attempt_due_ = true;
};

}  // namespace handoff
