#include "group/peer_tunnel.h"

#include <asio/write.hpp>

#include "protocol/group.pb.h"

namespace handoff {
namespace {

constexpr size_t kReadBytes = 256 << 10;
// A tunnel to an etcd process that has stopped reading is closed at this size. etcd connects again.
constexpr size_t kMaxUnwrittenBytes = size_t{512} << 20;
constexpr size_t kMinDownloadWriteBytes = 4 << 10;

}  // namespace

class PeerTunnels::Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(Protocol::socket socket, std::shared_ptr<Connection> connection, std::shared_ptr<uint64_t> downloaded_bytes)
      : socket_(std::move(socket)),
        connection_(std::move(connection)),
        downloaded_bytes_(std::move(downloaded_bytes)),
        input_(kReadBytes) {}

  void start() {
    connection_->set_callbacks({.on_connected = [this] { read_socket(); },
                                .on_frame = [this](std::string_view frame) { queue_output(frame); },
                                .on_drained = [this] { read_socket(); },
                                .on_closed = [this](const absl::Status&) { write_socket(); }});
    read_socket();
  }

  bool is_open() const { return socket_.is_open(); }

  void close() {
    asio::error_code ignored;
    socket_.close(ignored);
    connection_->close_after_flush();
  }

 private:
  // Reading pauses while the connection has a backlog, until the end of its handshake or of its flush.
  void read_socket() {
    if (std::exchange(is_reading_, true)) return;
    socket_.async_read_some(asio::buffer(input_),
                            [this, self = shared_from_this()](asio::error_code error, size_t size) {
                              is_reading_ = false;
                              if (error) return close();
                              connection_->send_frame({input_.data(), size});
                              if (connection_->get_queued_bytes() == 0) read_socket();
                            });
  }

  void queue_output(std::string_view frame) {
    if (next_output_.size() > kMaxUnwrittenBytes) return close();
    next_output_.append(frame);
    write_socket();
  }

  void write_socket() {
    if (!output_.empty()) return;
    if (next_output_.empty()) {
      if (!connection_->is_open()) close();
      return;
    }
    output_.swap(next_output_);
    asio::async_write(socket_, asio::buffer(output_),
                      [this, self = shared_from_this()](asio::error_code error, size_t size) {
                        if (size >= kMinDownloadWriteBytes) *downloaded_bytes_ += size;
                        output_.clear();
                        error ? close() : write_socket();
                      });
  }

  Protocol::socket socket_;
  const std::shared_ptr<Connection> connection_;
  const std::shared_ptr<uint64_t> downloaded_bytes_;
  std::vector<char> input_;
  bool is_reading_ = false;
  std::string output_;  // Non-empty while a write is in progress.
  std::string next_output_;
};

PeerTunnels::PeerTunnels(asio::io_context& io_context, uint64_t generation_id, PeerConnector connect_to_peer)
    : io_context_(io_context), generation_id_(generation_id), connect_to_peer_(std::move(connect_to_peer)) {}

PeerTunnels::~PeerTunnels() {
  for (const auto& tunnel : tunnels_) tunnel->close();
}

absl::Status PeerTunnels::listen(size_t member_index, const std::string& socket_path) {
  try {
    acceptors_.push_back(std::make_shared<Protocol::acceptor>(io_context_, Protocol::endpoint(socket_path)));
  } catch (const std::system_error& error) {
    return make_errno_status(error.code().value(), "cannot listen on a Unix socket in the state directory");
  }
  accept_next_socket(member_index, acceptors_.back());
  return absl::OkStatus();
}

void PeerTunnels::accept_next_socket(size_t member_index, const std::shared_ptr<Protocol::acceptor>& acceptor) {
  acceptor->async_accept(
      [this, member_index, weak_acceptor = std::weak_ptr(acceptor)](asio::error_code error, Protocol::socket socket) {
        const auto live_acceptor = weak_acceptor.lock();
        if (!live_acceptor) return;
        accept_next_socket(member_index, live_acceptor);
        if (error) return;
        pb::MemberRequest request;
        request.set_tunnel(generation_id_);
        std::shared_ptr<Connection> connection = connect_to_peer_(member_index);
        connection->send_message(request);
        start_tunnel(std::move(socket), std::move(connection));
      });
}

void PeerTunnels::accept_tunnel(std::shared_ptr<Connection> connection, const std::string& socket_path) {
  Protocol::socket socket(io_context_);
  asio::error_code error;
  socket.connect(socket_path, error);
  if (!error) start_tunnel(std::move(socket), std::move(connection));
}

void PeerTunnels::start_tunnel(Protocol::socket socket, std::shared_ptr<Connection> connection) {
  std::erase_if(tunnels_, [](const auto& tunnel) { return !tunnel->is_open(); });
  tunnels_.push_back(std::make_shared<Tunnel>(std::move(socket), std::move(connection), downloaded_bytes_));
  tunnels_.back()->start();
}

}  // namespace handoff
