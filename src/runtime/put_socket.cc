#include "runtime/put_socket.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/file.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxPacketBytes = 16 << 10;

// Creates a socket and passes it to bind(2) or connect(2). The address goes through a descriptor of the parent
// directory, because sun_path holds only 108 bytes.
absl::StatusOr<FileDescriptor> open_socket(const std::filesystem::path& path,
                                           int (*attach)(int, const sockaddr*, socklen_t)) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor directory, open_file(path.parent_path(), O_PATH | O_DIRECTORY));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "{}/{}", get_descriptor_path(directory.get()),
                   path.filename().string());
  FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (!socket.is_open() || attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_status(errno, path.string());
  }
  return socket;
}

bool send_packet(int socket, const google::protobuf::MessageLite& message) {
  const std::string packet = message.SerializeAsString();
  return TEMP_FAILURE_RETRY(::send(socket, packet.data(), packet.size(), MSG_NOSIGNAL)) > 0;
}

bool receive_packet(int socket, google::protobuf::MessageLite& message) {
  std::string packet(kMaxPacketBytes, '\0');
  const ssize_t size_bytes = TEMP_FAILURE_RETRY(::recv(socket, packet.data(), packet.size(), 0));
  return size_bytes > 0 && message.ParseFromArray(packet.data(), static_cast<int>(size_bytes));
}

}  // namespace

absl::Status send_put_request(const std::filesystem::path& socket_path, const pb::PutRequest& request) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor socket, open_socket(socket_path, ::connect));
  pb::PutReply reply;
  if (!send_packet(socket.get(), request) || !receive_packet(socket.get(), reply)) {
    return absl::UnavailableError("the worker closed the connection without a reply");
  }
  return reply.is_accepted() ? absl::OkStatus() : absl::FailedPreconditionError(reply.error());
}

absl::StatusOr<FileDescriptor> PutServer::listen(const std::filesystem::path& path) {
  ::unlink(path.c_str());
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(path, ::bind));
  if (::chmod(path.c_str(), 0600) != 0 || ::listen(socket.get(), SOMAXCONN) != 0 ||
      ::fcntl(socket.get(), F_SETFL, O_NONBLOCK) != 0) {
    return make_errno_status(errno, path.string());
  }
  return socket;
}

PutServer::PutServer(asio::io_context& io_context, FileDescriptor listener, Handler handler)
    : listener_(io_context, listener.release()), retry_timer_(io_context), handler_(std::move(handler)) {
  wait_for_connection();
}

void PutServer::wait_for_connection() {
  listener_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
    if (!error) accept_connection();
  });
}

void PutServer::accept_connection() {
  const int descriptor = ::accept4(listener_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
  if (descriptor < 0 && errno != EAGAIN) {
    retry_timer_.expires_after(std::chrono::milliseconds(100));
    return retry_timer_.async_wait([this](std::error_code error) {
      if (!error) accept_connection();
    });
  }
  wait_for_connection();
  if (descriptor < 0) return;
  const auto socket = std::make_shared<asio::posix::stream_descriptor>(listener_.get_executor(), descriptor);
  socket->async_wait(asio::posix::descriptor_base::wait_read, [this, socket](std::error_code error) {
    pb::PutRequest request;
    if (error || !receive_packet(socket->native_handle(), request)) return;
    ucred sender{};
    socklen_t size_bytes = sizeof(sender);
    ::getsockopt(socket->native_handle(), SOL_SOCKET, SO_PEERCRED, &sender, &size_bytes);
    handler_(request, sender.pid, [socket](const absl::Status& status) {
      pb::PutReply reply;
      reply.set_is_accepted(status.ok());
      reply.set_error(std::string(get_message(status)));
      send_packet(socket->native_handle(), reply);
    });
  });
}

}  // namespace handoff::worker
