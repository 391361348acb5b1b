#include "net/connector.h"

#include "base/shortage.h"
#include "net/async_resolver.h"

namespace handoff {
namespace {

// Far above a round trip inside a cluster, so a reachable endpoint seldom causes a second connection.
constexpr auto kAttemptDelay = std::chrono::milliseconds(250);

}  // namespace

void Connector::start_connecting(const std::vector<Address>& addresses) {
  unresolved_count_ = addresses.size();
  for (const Address& address : addresses) {
    resolve_address_async(io_context_, address, [this, self = shared_from_this()](const Endpoints& endpoints) {
      --unresolved_count_;
      if (endpoints.ok()) {
        endpoints_.insert(endpoints_.end(), endpoints->begin(), endpoints->end());
      } else {
        last_error_ = endpoints.status();
      }
      if (is_next_attempt_due_) start_next_attempt();
    });
  }
}

void Connector::cancel_attempts() {
  attempts_.clear();
  timer_.cancel();
  on_done_ = nullptr;
}

void Connector::start_next_attempt() {
  if (!on_done_) return;
  is_next_attempt_due_ = false;
  while (next_endpoint_index_ < endpoints_.size()) {
    const absl::Status status = start_attempt(endpoints_[next_endpoint_index_++]);
    if (status.ok()) return;
    last_error_ = status;
  }
  is_next_attempt_due_ = true;
  if (attempts_.empty() && unresolved_count_ == 0)
    report_result(is_shortage(last_error_) ? replace_code(last_error_, absl::StatusCode::kUnavailable)
                                           : absl::UnavailableError(last_error_.message()));
}

absl::Status Connector::start_attempt(const Endpoint& endpoint) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_connecting_socket(endpoint));
  Socket socket(io_context_);
  HANDOFF_RETURN_IF_ERROR(assign_socket(socket, std::move(descriptor)));
  const auto attempt = attempts_.insert(attempts_.end(), std::move(socket));
  attempt->async_wait(Socket::wait_write, [this, self = shared_from_this(), attempt](const asio::error_code&) {
    if (!on_done_) return;
    FileDescriptor connected(attempt->release());
    attempts_.erase(attempt);
    const absl::Status status = get_connect_status(connected.get());
    if (status.ok()) return report_result(std::move(connected));
    last_error_ = status;
    start_next_attempt();
  });
  timer_.expires_after(kAttemptDelay);
  timer_.async_wait([self = shared_from_this()](const asio::error_code& error) {
    if (!error) self->start_next_attempt();
  });
  return absl::OkStatus();
}

void Connector::report_result(absl::StatusOr<FileDescriptor> result) {
  const Callback on_done = std::move(on_done_);
  cancel_attempts();
  on_done(std::move(result));
}

}  // namespace handoff
