#include "net/listener.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <set>

#include "base/log.h"
#include "base/parallel.h"
#include "net/context_thread.h"
#include "net/socket.h"

namespace handoff {
namespace {

// Established connections get a turn between batches. On a busy loop, a small batch lets connections wait in the
// kernel's backlog until their peers have timed out.
constexpr int kAcceptBatchCount = 256;
// A younger handshake is not evicted, so that a burst of real peers waits in the kernel's backlog instead. The age
// includes that wait, so idle connections delay a peer behind them only by about this long.
constexpr TimeUs kMinEvictionAgeUs = 500 * kMillisecond;
// With this many handshakes in progress, a long wait shows an overload rather than a pause of this process.
constexpr size_t kMinOverloadedCount = 64;
constexpr auto kAcceptPause = std::chrono::milliseconds(20);
constexpr TimeUs kWarningIntervalUs = 10 * kSecond;

class TcpListener final : public Listener, public std::enable_shared_from_this<TcpListener> {
 public:
  TcpListener(asio::io_context& io_context, const TlsContext& tls, FileDescriptor socket, AcceptCallback on_accept,
              const ListenerOptions& options)
      : io_context_(io_context),
        tls_(tls),
        options_(options),
        address_(get_socket_address(socket.get())),
        socket_(io_context, socket.release()),
        timer_(io_context),
        on_accept_(std::move(on_accept)) {}

  const Address& get_address() const override { return address_; }

  void wait_for_connection() { socket_.async_wait(asio::posix::stream_descriptor::wait_read, make_accept_handler()); }

  // Also accepts from `socket`, which is bound to another address of the same host name.
  void add_socket(FileDescriptor socket) {
    further_listeners_.push_back(
        std::make_shared<TcpListener>(io_context_, tls_, std::move(socket), on_accept_, options_));
    further_listeners_.back()->wait_for_connection();
  }

 private:
  struct Handshake {
    std::shared_ptr<Connection> connection;
    TimeUs connected_at_us = 0;
  };

  std::function<void(const asio::error_code&)> make_accept_handler() {
    return [weak_self = weak_from_this()](const asio::error_code&) {
      if (const auto self = weak_self.lock()) self->accept_connections();
    };
  }

  void pause_accepting() {
    timer_.expires_after(kAcceptPause);
    timer_.async_wait(make_accept_handler());
  }

  bool can_evict() const {
    return !unanswered_ids_.empty() &&
           get_time_us() - handshakes_.at(*unanswered_ids_.begin()).connected_at_us >= kMinEvictionAgeUs;
  }

  void accept_connections() {
    // The connections of this batch are read only after it.
    const auto is_oldest_unread = [this, first_id = next_handshake_id_] {
      return *unanswered_ids_.begin() >= first_id;
    };
    for (int count = 0; count < kAcceptBatchCount; ++count) {
      const bool is_full = handshakes_.size() >= options_.max_unauthenticated_count;
      if (is_full && !can_evict()) return pause_accepting();
      if (is_full && is_oldest_unread()) break;
      FileDescriptor socket(::accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        const int error_number = errno;
        if (error_number == EAGAIN) break;
        if (error_number == ECONNABORTED || error_number == EINTR) continue;
        warn_occasionally(make_errno_status(error_number, "accept"));
        if (!can_evict()) return pause_accepting();
        if (is_oldest_unread()) break;
      }
      if (is_full || !socket.is_open()) take_handshake(*unanswered_ids_.begin());
      if (socket.is_open()) start_handshake(std::move(socket));
    }
    wait_for_connection();
  }

  std::shared_ptr<Connection> take_handshake(uint64_t id) {
    unanswered_ids_.erase(id);
    return std::move(handshakes_.extract(id).mapped().connection);
  }

  void start_handshake(FileDescriptor socket) {
    const uint64_t id = next_handshake_id_++;
    const TimeUs connected_at_us = get_time_us() - get_connection_age_us(socket.get());
    ConnectionCallbacks callbacks;
    callbacks.on_connected = [this, id] {
      const auto self = shared_from_this();  // on_accept_ may drop the listener.
      std::shared_ptr<Connection> connection = take_handshake(id);
      connection->set_callbacks({});
      on_accept_(std::move(connection));
    };
    callbacks.on_closed = [this, id](const absl::Status& cause) {
      const std::shared_ptr<Connection> connection = take_handshake(id);
      if (absl::IsUnauthenticated(cause)) {
        warn_occasionally(add_context(cause, "peer " + format_address(connection->get_peer_address())));
      }
    };
    callbacks.on_answered = [this, id] { unanswered_ids_.erase(id); };
    unanswered_ids_.insert(id);
    is_overloaded_ = handshakes_.size() >= kMinOverloadedCount;
    // This handler precedes the connection's first read, and follows those of the earlier connections.
    asio::post(io_context_, [weak_self = weak_from_this(), id] {
      if (const auto self = weak_self.lock()) self->close_if_overdue(id);
    });
    handshakes_[id] = {
        Connection::accept(io_context_, tls_, std::move(socket), std::move(callbacks), options_.connection),
        connected_at_us};
  }

  void close_if_overdue(uint64_t id) {
    if (!is_overloaded_ || !unanswered_ids_.contains(id)) return;
    if (get_time_us() - handshakes_.at(id).connected_at_us >= options_.max_overloaded_wait_us) take_handshake(id);
  }

  // Rate-limited, so that an unauthenticated peer cannot fill the log.
  void warn_occasionally(const absl::Status& error) {
    if (get_time_us() < next_warning_at_us_) return;
    next_warning_at_us_ = get_time_us() + kWarningIntervalUs;
    log_warning("listener {}: {}", format_address(address_), get_message(error));
  }

  asio::io_context& io_context_;
  const TlsContext tls_;
  const ListenerOptions options_;
  const Address address_;
  asio::posix::stream_descriptor socket_;
  asio::steady_timer timer_;
  const AcceptCallback on_accept_;
  std::map<uint64_t, Handshake> handshakes_;
  // Oldest first. Only these are evicted: a busy peer whose handshake was answered would repeat the work of both sides.
  std::set<uint64_t> unanswered_ids_;
  std::vector<std::shared_ptr<TcpListener>> further_listeners_;
  uint64_t next_handshake_id_ = 0;
  bool is_overloaded_ = false;  // As of the latest accept.
  TimeUs next_warning_at_us_ = 0;
};

std::shared_ptr<Listener> start_listener(asio::io_context& io_context, const TlsContext& tls,
                                         std::vector<FileDescriptor> sockets, Listener::AcceptCallback on_accept,
                                         const ListenerOptions& options) {
  auto listener =
      std::make_shared<TcpListener>(io_context, tls, std::move(sockets.front()), std::move(on_accept), options);
  for (size_t index = 1; index < sockets.size(); ++index) listener->add_socket(std::move(sockets[index]));
  listener->wait_for_connection();
  return listener;
}

// Each thread accepts from the same sockets between its handshakes, so the kernel's backlog holds what none has time
// for.
class ThreadedListener final : public Listener {
 public:
  ThreadedListener(asio::io_context& io_context, AcceptCallback on_accept)
      : io_context_(io_context), on_accept_(std::make_shared<AcceptCallback>(std::move(on_accept))) {}

  ~ThreadedListener() override {
    for (ContextThread& thread : threads_) thread.stop();
  }

  absl::Status add_thread(const TlsContext& tls, const std::vector<FileDescriptor>& sockets,
                          const ListenerOptions& options) {
    std::vector<FileDescriptor> duplicates;
    for (const FileDescriptor& socket : sockets) {
      if (!duplicates.emplace_back(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0)).is_open()) {
        return make_errno_status(errno, "duplicate the listening socket");
      }
    }
    const auto pass_connection = [this](const std::shared_ptr<Connection>& connection) {
      connection->move_to(io_context_, [weak_callback = std::weak_ptr(on_accept_)](std::shared_ptr<Connection> moved) {
        if (const auto on_accept = weak_callback.lock()) (*on_accept)(std::move(moved));
      });
    };
    ContextThread& thread = threads_.emplace_back();
    listeners_.push_back(start_listener(thread.get_io_context(), tls, std::move(duplicates), pass_connection, options));
    thread.start("handshake");
    return absl::OkStatus();
  }

  const Address& get_address() const override { return listeners_.front()->get_address(); }

 private:
  asio::io_context& io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  const std::shared_ptr<AcceptCallback> on_accept_;
  std::deque<ContextThread> threads_;
  std::vector<std::shared_ptr<Listener>> listeners_;  // One per thread.
};

// Returns the endpoints of `address` that belong to this machine, at least one.
Endpoints find_local_endpoints(asio::io_context& io_context, const Address& address) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, resolve_address(io_context, address));
  // Debian maps a machine's own name to 127.0.1.1, while its peers resolve that name to one of its interfaces.
  const auto is_loopback = [](const Endpoint& endpoint) { return endpoint.address().is_loopback(); };
  const bool means_loopback = is_loopback_host(address.host) || address.host.find("localhost") != std::string::npos;
  if (!means_loopback && std::ranges::any_of(endpoints, is_loopback)) {
    return resolve_address(io_context, {get_wildcard_host(), address.port});
  }
  std::vector<Endpoint> local_endpoints;
  absl::Status status;
  for (const Endpoint& endpoint : endpoints) {
    status = open_bound_socket({endpoint.address(), 0}).status();
    if (status.ok() && std::ranges::count(local_endpoints, endpoint) == 0) local_endpoints.push_back(endpoint);
  }
  if (local_endpoints.empty()) return status;
  return local_endpoints;
}

absl::StatusOr<std::vector<FileDescriptor>> bind_address(asio::io_context& io_context, const Address& address) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, find_local_endpoints(io_context, address));
  std::vector<FileDescriptor> sockets;
  uint16_t port = address.port;
  for (const Endpoint& endpoint : endpoints) {
    HANDOFF_ASSIGN_OR_RETURN(sockets.emplace_back(), open_listening_socket({endpoint.address(), port}));
    port = get_socket_address(sockets.back().get()).port;
  }
  return sockets;
}

}  // namespace

ListenerOptions get_scheduler_listener_options() {
  return {.max_unauthenticated_count = 4096, .handshake_thread_count = std::clamp(count_usable_cpus() / 4, 1U, 4U)};
}

Address choose_listen_address(const Address& public_address) {
  return is_loopback_host(public_address.host) ? public_address : Address{get_wildcard_host(), public_address.port};
}

absl::StatusOr<std::shared_ptr<Listener>> Listener::listen(asio::io_context& io_context, const TlsContext& tls,
                                                           const Address& address, AcceptCallback on_accept,
                                                           const ListenerOptions& options) {
  absl::StatusOr<std::vector<FileDescriptor>> sockets = bind_address(io_context, address);
  HANDOFF_RETURN_IF_ERROR(add_context(sockets.status(), "cannot listen on " + format_address(address)));
  ListenerOptions limited = options;
  if (rlimit limit; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limited.max_unauthenticated_count = std::min<size_t>(options.max_unauthenticated_count, limit.rlim_cur / 4);
  }
  if (options.handshake_thread_count == 0) {
    return start_listener(io_context, tls, *std::move(sockets), std::move(on_accept), limited);
  }
  limited.max_unauthenticated_count =
      std::max<size_t>(1, limited.max_unauthenticated_count / options.handshake_thread_count);
  const auto listener = std::make_shared<ThreadedListener>(io_context, std::move(on_accept));
  for (size_t index = 0; index < options.handshake_thread_count; ++index) {
    HANDOFF_RETURN_IF_ERROR(listener->add_thread(tls, *sockets, limited));
  }
  return listener;
}

}  // namespace handoff
