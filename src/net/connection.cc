#include "net/connection.h"

#include <fmt/format.h>
#include <sys/sendfile.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>

#include "base/file.h"
#include "base/timeout.h"
#include "base/units.h"
#include "net/connector.h"
#include "net/framing.h"
#include "net/socket.h"
#include "net/tls_session.h"

namespace handoff {
namespace {

// The most that one system call receives or sends.
constexpr size_t kBatchBytes = 256 * 1024;
constexpr size_t kMinLargeFrameBytes = 16 * 1024;
constexpr TimeUs kLingerTimeoutUs = 5 * kSecond;

using Socket = asio::posix::stream_descriptor;

// Pending handlers own this object. The pointer that users hold only closes it.
class TlsConnection final : public Connection, public std::enable_shared_from_this<TlsConnection> {
 public:
  TlsConnection(asio::io_context& io_context, const TlsContext& tls, std::optional<PeerRole> role,
                ConnectionCallbacks callbacks, const ConnectionOptions& options)
      : io_context_(&io_context),
        options_(options),
        socket_(io_context),
        timer_(io_context),
        session_(tls, role, options.allow_plaintext_replies, &ciphertext_),
        callbacks_(std::make_shared<ConnectionCallbacks>(std::move(callbacks))) {}

  std::shared_ptr<Connection> make_handle() {
    return {this, [self = shared_from_this()](Connection*) {
              if (self->state_ != State::kLingering && !self->on_moved_) self->close();
            }};
  }

  void start_connecting(const std::vector<Address>& addresses) {
    start_timer(options_.handshake_timeout_us);
    const auto on_done = [this, self = shared_from_this()](absl::StatusOr<FileDescriptor> socket) {
      endpoints_ = connector_.lock()->get_endpoints();
      if (!socket.ok()) return fail(socket.status());
      if (adopt_socket(*std::move(socket)) && start_handshake()) wait_for_input();
    };
    const auto connector = std::make_shared<Connector>(*io_context_, on_done);
    connector_ = connector;
    connector->start_connecting(addresses);
  }

  void start_accepting(FileDescriptor socket) {
    start_timer(options_.handshake_timeout_us);
    if (!adopt_socket(std::move(socket)) || !start_handshake()) return;
    // A ClientHello that has arrived is answered before further connections are accepted.
    asio::post(*io_context_, [this, self = shared_from_this()] {
      if (state_ != State::kClosed) read_socket();
    });
  }

  void set_callbacks(ConnectionCallbacks callbacks) override {
    if (callbacks_) callbacks_ = std::make_shared<ConnectionCallbacks>(std::move(callbacks));
  }

  void move_to(asio::io_context& io_context, std::function<void(std::shared_ptr<Connection>)> on_moved) override {
    if (is_waiting_to_write_) return close();  // The handler of that wait belongs to this thread.
    io_context_ = &io_context;
    on_moved_ = std::move(on_moved);
  }

  std::span<char> allocate_frame(size_t size_bytes) override {
    if (state_ == State::kClosed) outgoing_.consume_bytes(outgoing_.size());
    return append_frame(outgoing_, size_bytes);
  }

  void queue_frame_parts(std::string_view prefix, std::string_view body) override {
    if (!encrypts_at_once(body.size())) return Connection::queue_frame_parts(prefix, body);
    queue_header(prefix, body.size());
    encrypt_outgoing();
    session_.encrypt_bytes(body);
  }

  absl::Status queue_file_frame(std::string_view prefix, int descriptor, uint64_t offset, size_t size_bytes) override {
    queue_header(prefix, size_bytes);
    const size_t header_bytes = kFrameHeaderBytes + prefix.size();
    size_t sent_bytes = 0;
    if (session_.sends_plaintext() && is_open() && !is_waiting_to_write_ && send_queue(outgoing_, MSG_MORE)) {
      off_t file_offset = offset;
      sent_bytes = std::max<ssize_t>(0, ::sendfile(socket_.native_handle(), descriptor, &file_offset, size_bytes));
    }
    // Copying what sendfile left means that the connection never holds the descriptor.
    const std::span<char> remainder(outgoing_.reserve_bytes(size_bytes - sent_bytes), size_bytes - sent_bytes);
    const absl::StatusOr<size_t> count = read_all_at(descriptor, remainder, offset + sent_bytes);
    if (count.ok() && *count == remainder.size()) {
      outgoing_.commit_bytes(remainder.size());
      if (encrypts_at_once(size_bytes)) encrypt_outgoing();
      return absl::OkStatus();
    }
    const absl::Status error = count.ok()
                                   ? absl::DataLossError(fmt::format("file ends before offset {}", offset + size_bytes))
                                   : count.status();
    if (outgoing_.size() >= header_bytes) {
      outgoing_.discard_last_bytes(header_bytes);
    } else {
      fail(error);
    }
    return error;
  }

  void flush() override {
    if (state_ != State::kClosed && !is_waiting_to_write_) write_socket();
  }

  void close() override {
    const auto self = shared_from_this();
    close_socket();
    callbacks_.reset();
  }

  void close_after_flush() override {
    if (state_ == State::kLingering) return;
    if (state_ == State::kClosed) return close();
    const auto self = shared_from_this();
    state_ = State::kLingering;
    start_timer(kLingerTimeoutUs);
    flush();
    callbacks_.reset();
  }

  bool is_open() const override { return state_ == State::kOpen; }
  size_t get_queued_bytes() const override { return outgoing_.size() + ciphertext_.size(); }
  uint64_t get_received_bytes() const override { return received_bytes_; }
  PeerRole get_role() const override { return session_.get_role(); }
  const Address& get_peer_address() const override { return peer_address_; }

  std::vector<std::string> list_local_hosts() const override {
    std::vector<std::string> hosts = {local_address_.host};
    for (const Endpoint& endpoint : endpoints_) {
      const std::optional<std::string> host = find_source_host(endpoint);
      if (host && std::ranges::find(hosts, *host) == hosts.end()) hosts.push_back(*host);
    }
    return hosts;
  }

 private:
  // A lingering connection sends its remaining frames and discards input until the peer closes. Closing a socket with
  // unread input would reset the connection and could lose those frames.
  enum class State { kOpen, kLingering, kClosed };

  // Large frames are encrypted while their bytes are in the CPU's cache. Small ones wait, so that they share a record.
  bool encrypts_at_once(size_t size_bytes) const {
    return size_bytes >= kMinLargeFrameBytes && is_open() && session_.is_established() && !session_.sends_plaintext();
  }

  void encrypt_outgoing() {
    session_.encrypt_bytes(outgoing_.get_bytes());
    outgoing_.consume_bytes(outgoing_.size());
  }

  // Queues a frame without its last `body_bytes`.
  void queue_header(std::string_view prefix, size_t body_bytes) {
    prefix.copy(allocate_frame(prefix.size() + body_bytes).data(), prefix.size());
    outgoing_.discard_last_bytes(body_bytes);
  }

  void start_timer(TimeUs timeout_us) { wait_for_timeout(SlicedTimeout(timeout_us), timeout_us); }

  void wait_for_timeout(SlicedTimeout timeout, TimeUs timeout_us) {
    timer_.expires_after(timeout.get_slice());
    timer_.async_wait([this, self = shared_from_this(), io_context = io_context_.load(), timeout,
                       timeout_us](const asio::error_code& error) mutable {
      // A handler that was queued before move_to runs on the former thread.
      if (error || io_context != io_context_) return;
      if (state_ == State::kClosed || (session_.is_established() && is_open())) return;
      if (!timeout.has_expired()) return wait_for_timeout(timeout, timeout_us);
      fail(absl::DeadlineExceededError(fmt::format("no handshake within {}", format_duration(timeout_us))));
    });
  }

  template <typename Handler>
  void wait_for_socket(Socket::wait_type event, Handler handler) {
    socket_.async_wait(event, [this, self = shared_from_this(), handler](const asio::error_code& error) {
      if (error) return fail(absl::UnavailableError(error.message()));
      if (state_ != State::kClosed) handler();
    });
  }

  bool adopt_socket(FileDescriptor socket) {
    set_connection_options(socket.get());
    const absl::Status status = assign_socket(socket_, std::move(socket));
    if (!status.ok()) fail(status);
    return status.ok();
  }

  bool start_handshake() {
    local_address_ = get_socket_address(socket_.native_handle());
    peer_address_ = get_socket_peer_address(socket_.native_handle());
    const absl::Status status = session_.process_input({}, incoming_);
    status.ok() ? flush() : fail(status);
    return status.ok();
  }

  void wait_for_input() {
    if (state_ != State::kClosed) wait_for_socket(Socket::wait_read, [this] { read_socket(); });
  }

  void read_socket() {
    thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kBatchBytes);
    const bool is_plaintext = session_.receives_plaintext();
    char* const destination = is_plaintext ? incoming_.reserve_bytes(kBatchBytes) : buffer.get();
    const ssize_t count = ::recv(socket_.native_handle(), destination, kBatchBytes, 0);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) return wait_for_input();
    if (count < 0) return fail(absl::UnavailableError(make_errno_status(errno, "receive").message()));
    if (count == 0) return fail(absl::UnavailableError("connection closed by the peer"));
    received_bytes_ += count;
    if (is_plaintext) {
      incoming_.commit_bytes(count);
    } else {
      decrypt_input({destination, static_cast<size_t>(count)});
    }
    if (on_moved_) return complete_move();
    deliver_frames();
    wait_for_input();
  }

  void complete_move() {
    FileDescriptor socket(socket_.release());
    socket_ = Socket(*io_context_);
    timer_ = asio::steady_timer(*io_context_);
    asio::post(*io_context_, [this, self = shared_from_this(), socket = std::move(socket)]() mutable {
      if (!adopt_socket(std::move(socket))) return;
      std::exchange(on_moved_, nullptr)(make_handle());
      if (on_moved_) return complete_move();
      deliver_frames();
      wait_for_input();
    });
  }

  void decrypt_input(std::string_view input) {
    const bool was_established = session_.is_established();
    const bool had_traffic_key = session_.has_traffic_key();
    if (const absl::Status status = session_.process_input(input, incoming_); !status.ok()) {
      send_queue(ciphertext_);  // The alert tells the peer the cause.
      return fail(status);
    }
    if (!was_established || !ciphertext_.empty()) flush();
    if (!had_traffic_key && session_.has_traffic_key()) run_callback(&ConnectionCallbacks::on_answered);
    if (was_established || !session_.is_established() || !is_open()) return;
    timer_.cancel();
    if (get_role() == PeerRole::kWorker || get_role() == PeerRole::kMember) {
      limit_retransmission_backoff(socket_.native_handle());
    }
    run_callback(&ConnectionCallbacks::on_connected);
  }

  void deliver_frames() {
    while (is_open()) {
      const auto frame = take_frame(incoming_, options_.max_frame_bytes);
      if (!frame.ok()) return fail(frame.status());
      if (!*frame) break;
      run_callback(&ConnectionCallbacks::on_frame, **frame);
    }
    if (!is_open()) incoming_.consume_bytes(incoming_.size());
    incoming_.release_if_empty();
  }

  // Returns whether the queue is now empty. After an error the read side reports the failure, once it has delivered
  // the frames that the peer sent before it closed.
  bool send_queue(ByteQueue& queue, int flags = 0) {
    if (queue.empty()) return true;
    const ssize_t count = ::send(socket_.native_handle(), queue.get_bytes().data(), queue.size(), flags | MSG_NOSIGNAL);
    if (count >= 0) {
      queue.consume_bytes(count);
    } else if (errno != EAGAIN && errno != EINTR) {
      ::shutdown(socket_.native_handle(), SHUT_RDWR);
      has_send_failed_ = true;
    }
    return queue.empty();
  }

  // Returns whether the kernel has taken everything that can be sent now.
  bool send_output() {
    if (session_.sends_plaintext()) return send_queue(ciphertext_) && send_queue(outgoing_);
    do {
      if (session_.is_established() && !outgoing_.empty() && ciphertext_.size() < kBatchBytes) {
        // The margin keeps the headers of a batch of data from needing a system call of their own.
        const std::string_view batch = outgoing_.get_bytes().substr(0, kBatchBytes + 1024);
        session_.encrypt_bytes(batch);
        outgoing_.consume_bytes(batch.size());
      }
      if (!send_queue(ciphertext_)) return false;
    } while (session_.is_established() && !outgoing_.empty());
    return true;
  }

  void write_socket() {
    const bool is_complete = !has_send_failed_ && send_output();
    outgoing_.release_if_empty();
    ciphertext_.release_if_empty();
    if (state_ == State::kClosed || has_send_failed_) return;
    if (!is_complete) {
      is_waiting_to_write_ = true;
      wait_for_socket(Socket::wait_write, [this] {
        is_waiting_to_write_ = false;
        write_socket();
        if (is_open() && get_queued_bytes() == 0) run_callback(&ConnectionCallbacks::on_drained);
      });
    } else if (state_ == State::kLingering && session_.is_established()) {
      ::shutdown(socket_.native_handle(), SHUT_WR);
    }
  }

  template <typename Callback, typename... Arguments>
  void run_callback(Callback ConnectionCallbacks::*member, const Arguments&... arguments) {
    const std::shared_ptr<ConnectionCallbacks> callbacks = callbacks_;  // The callback may replace callbacks_.
    if (callbacks && (*callbacks).*member) ((*callbacks).*member)(arguments...);
  }

  void close_socket() {
    state_ = State::kClosed;
    asio::error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
    if (const auto connector = connector_.lock()) connector->cancel_attempts();
  }

  void fail(const absl::Status& cause) {
    if (state_ == State::kClosed) return;
    close_socket();
    asio::post(*io_context_, [self = shared_from_this(), cause] {
      self->run_callback(&ConnectionCallbacks::on_closed, cause);
      self->callbacks_.reset();
    });
  }

  std::atomic<asio::io_context*> io_context_;  // Atomic for the timer's handler on a former thread.
  const ConnectionOptions options_;
  Socket socket_;
  asio::steady_timer timer_;
  ByteQueue incoming_;    // Decrypted bytes of frames that are not delivered yet.
  ByteQueue outgoing_;    // Frames that are not encrypted yet.
  ByteQueue ciphertext_;  // TLS records that the kernel has not taken yet.
  TlsSession session_;
  std::shared_ptr<ConnectionCallbacks> callbacks_;
  std::function<void(std::shared_ptr<Connection>)> on_moved_;  // Set during a move.
  std::weak_ptr<Connector> connector_;                         // Owned by its pending handlers.
  std::vector<Endpoint> endpoints_;
  Address local_address_;
  Address peer_address_;
  uint64_t received_bytes_ = 0;
  State state_ = State::kOpen;
  bool is_waiting_to_write_ = false;
  bool has_send_failed_ = false;
};

}  // namespace

std::shared_ptr<Connection> Connection::connect(asio::io_context& io_context, const TlsContext& tls,
                                                const Address& address, PeerRole role, ConnectionCallbacks callbacks,
                                                const ConnectionOptions& options) {
  return connect_to_any(io_context, tls, {address}, role, std::move(callbacks), options);
}

std::shared_ptr<Connection> Connection::connect_to_any(asio::io_context& io_context, const TlsContext& tls,
                                                       const std::vector<Address>& addresses, PeerRole role,
                                                       ConnectionCallbacks callbacks,
                                                       const ConnectionOptions& options) {
  const auto connection = std::make_shared<TlsConnection>(io_context, tls, role, std::move(callbacks), options);
  connection->start_connecting(addresses);
  return connection->make_handle();
}

std::shared_ptr<Connection> Connection::accept(asio::io_context& io_context, const TlsContext& tls,
                                               FileDescriptor socket, ConnectionCallbacks callbacks,
                                               const ConnectionOptions& options) {
  const auto connection = std::make_shared<TlsConnection>(io_context, tls, std::nullopt, std::move(callbacks), options);
  connection->start_accepting(std::move(socket));
  return connection->make_handle();
}

void Connection::queue_frame_parts(std::string_view prefix, std::string_view body) {
  char* const frame = allocate_frame(prefix.size() + body.size()).data();
  body.copy(frame + prefix.copy(frame, prefix.size()), body.size());
}

void Connection::queue_message(const google::protobuf::MessageLite& message) {
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(allocate_frame(message.ByteSizeLong()).data()));
}

}  // namespace handoff
