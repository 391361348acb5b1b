// The Unix socket between `handoff put` and the worker that runs its task.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "runtime/put.pb.h"

namespace handoff::worker {

inline constexpr char kPutSocketName[] = "put.socket";
inline constexpr char kPutSocketVariable[] = "HANDOFF_PUT_SOCKET";
inline constexpr char kPutDirectoryVariable[] = "HANDOFF_PUT_DIRECTORY";
inline constexpr char kPutTokenVariable[] = "HANDOFF_PUT_TOKEN";

// Sends the request and blocks until the reply. Returns the worker's refusal as an error.
absl::Status send_put_request(const std::filesystem::path& socket_path, const pb::PutRequest& request);

// Not thread-safe: use it on the thread that runs the io_context.
class PutServer {
 public:
  // Sends the reply. Dropping it closes the connection, which the client reports as an error.
  using Responder = std::function<void(const absl::Status& status)>;
  // `sender` is the process that has connected, or 0 if that is unknown.
  using Handler = std::function<void(const pb::PutRequest& request, pid_t sender, Responder respond)>;

  // Replaces any file at `path` with a socket that only this user can connect to.
  static absl::StatusOr<FileDescriptor> listen(const std::filesystem::path& path);

  PutServer(asio::io_context& io_context, FileDescriptor listener, Handler handler);

 private:
  void wait_for_connection();
  void accept_connection();

  asio::posix::stream_descriptor listener_;
  asio::steady_timer retry_timer_;
  Handler handler_;
};

}  // namespace handoff::worker
