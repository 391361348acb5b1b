// A gRPC client for a Unix socket, on nghttp2.
#pragma once

#include <google/protobuf/message_lite.h>

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

struct nghttp2_session;

namespace handoff {

// One HTTP/2 connection. After it has failed, every call fails. Callbacks run from the io_context, never from inside a
// call to the channel, and never after `close`. Not thread-safe.
class GrpcChannel : public std::enable_shared_from_this<GrpcChannel> {
 public:
  struct Callbacks {
    std::function<void(const std::string& message)> on_message;
    std::function<void(const absl::Status& status)> on_end;
  };

  static std::shared_ptr<GrpcChannel> connect(asio::io_context& io_context, const std::string& socket_path);
  explicit GrpcChannel(asio::io_context& io_context);
  ~GrpcChannel();

  // Sends one request, to a path such as "/package.Service/Method". Returns an id for cancel_call.
  int32_t start_call(const std::string& method, const google::protobuf::MessageLite& request, TimeUs deadline_us,
                     Callbacks callbacks);
  // No callback of the call runs afterwards.
  void cancel_call(int32_t id);
  // Ends the calls whose deadline has passed.
  void expire_calls();

  bool is_open() const { return socket_.is_open(); }
  bool has_calls() const { return !calls_.empty(); }
  void close();

 private:
  struct Nghttp2Callbacks;

  struct Call {
    std::string request;
    size_t sent_bytes = 0;
    std::string response;  // The bytes of messages that are not delivered yet.
    TimeUs deadline_us = 0;
    Callbacks callbacks;
    int status_code = static_cast<int>(absl::StatusCode::kUnavailable);
    std::string status_message = "the connection was closed";
    bool has_ended = false;
  };

  void read_socket();
  void write_socket();
  void fail_calls();
  void deliver_responses();

  asio::local::stream_protocol::socket socket_;
  nghttp2_session* session_ = nullptr;
  std::map<int32_t, Call> calls_;  // By stream id.
  std::vector<char> input_;
  std::string output_;  // Non-empty while a write is in progress.
};

}  // namespace handoff
