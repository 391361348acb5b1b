#include "group/grpc_channel.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <nghttp2/nghttp2.h>

#include <asio/post.hpp>
#include <asio/write.hpp>
#include <cstring>
#include <optional>

#include "base/check.h"

namespace handoff {
namespace {

constexpr size_t kBufferBytes = 256 << 10;
constexpr int32_t kWindowBytes = 16 << 20;
// A message follows a compression flag and its size, as a big-endian 32-bit integer.
constexpr size_t kMessageHeaderBytes = 5;

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));  // nghttp2 copies them.
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view view_text(const uint8_t* bytes, size_t size) { return {reinterpret_cast<const char*>(bytes), size}; }

// Removes the first message of `bytes`, if it is complete.
std::optional<std::string> take_message(std::string& bytes) {
  if (bytes.size() < kMessageHeaderBytes) return std::nullopt;
  uint32_t size_bytes = 0;
  std::memcpy(&size_bytes, &bytes[1], sizeof(size_bytes));
  size_bytes = ntohl(size_bytes);
  if (bytes.size() - kMessageHeaderBytes < size_bytes) return std::nullopt;
  std::string message = bytes.substr(kMessageHeaderBytes, size_bytes);
  bytes.erase(0, kMessageHeaderBytes + size_bytes);
  return message;
}

}  // namespace

struct GrpcChannel::Nghttp2Callbacks {
  static Call* find_call(void* channel, int32_t id) {
    auto& calls = static_cast<GrpcChannel*>(channel)->calls_;
    const auto entry = calls.find(id);
    return entry == calls.end() ? nullptr : &entry->second;
  }

  static ssize_t read_request(nghttp2_session*, int32_t id, uint8_t* buffer, size_t capacity, uint32_t* flags,
                              nghttp2_data_source*, void* channel) {
    Call* const call = find_call(channel, id);
    if (call == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const size_t count = call->request.copy(reinterpret_cast<char*>(buffer), capacity, call->sent_bytes);
    call->sent_bytes += count;
    if (call->sent_bytes == call->request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(count);
  }

  static int receive_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
                            const uint8_t* value, size_t value_size, uint8_t, void* channel) {
    Call* const call = find_call(channel, frame->hd.stream_id);
    if (call == nullptr) return 0;
    const std::string text(view_text(value, value_size));
    if (view_text(name, name_size) == "grpc-message") call->status_message = text;
    const bool is_valid = view_text(name, name_size) != "grpc-status" || absl::SimpleAtoi(text, &call->status_code);
    return is_valid ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int receive_data(nghttp2_session*, uint8_t, int32_t id, const uint8_t* data, size_t size, void* channel) {
    if (Call* const call = find_call(channel, id)) call->response.append(view_text(data, size));
    return 0;
  }

  static int end_stream(nghttp2_session*, int32_t id, uint32_t, void* channel) {
    if (Call* const call = find_call(channel, id)) call->has_ended = true;
    return 0;
  }
};

GrpcChannel::GrpcChannel(asio::io_context& io_context) : socket_(io_context), input_(kBufferBytes) {
  nghttp2_session_callbacks* callbacks = nullptr;
  HANDOFF_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0, "out of memory");
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Nghttp2Callbacks::receive_header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Nghttp2Callbacks::receive_data);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Nghttp2Callbacks::end_stream);
  HANDOFF_CHECK(nghttp2_session_client_new(&session_, callbacks, this) == 0, "out of memory");
  nghttp2_session_callbacks_del(callbacks);
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

GrpcChannel::~GrpcChannel() { nghttp2_session_del(session_); }

std::shared_ptr<GrpcChannel> GrpcChannel::connect(asio::io_context& io_context, const std::string& socket_path) {
  const auto channel = std::make_shared<GrpcChannel>(io_context);
  asio::error_code error;
  channel->socket_.connect(socket_path, error);
  error ? channel->fail_calls() : channel->read_socket();
  return channel;
}

int32_t GrpcChannel::start_call(const std::string& method, const google::protobuf::MessageLite& request,
                                TimeUs deadline_us, Callbacks callbacks) {
  const nghttp2_nv headers[] = {make_header(":method", "POST"),
                                make_header(":scheme", "http"),
                                make_header(":path", method),
                                make_header(":authority", "localhost"),
                                make_header("content-type", "application/grpc"),
                                make_header("te", "trailers")};
  const nghttp2_data_provider body{.read_callback = Nghttp2Callbacks::read_request};
  // Negative once the connection has used up its stream ids.
  const int32_t id = nghttp2_submit_request(session_, nullptr, headers, std::size(headers), &body, nullptr);
  Call& call = calls_[id] = {.deadline_us = deadline_us, .callbacks = std::move(callbacks)};
  const uint32_t size_bytes = htonl(request.ByteSizeLong());
  call.request.assign(1, '\0').append(reinterpret_cast<const char*>(&size_bytes), sizeof(size_bytes));
  request.AppendToString(&call.request);
  id < 0 || !is_open() ? fail_calls() : write_socket();
  return id;
}

void GrpcChannel::cancel_call(int32_t id) {
  if (calls_.erase(id) == 0) return;
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
  write_socket();
}

void GrpcChannel::expire_calls() {
  for (auto& [id, call] : calls_) {
    if (call.has_ended || get_time_us() < call.deadline_us) continue;
    call.has_ended = true;
    call.status_message = "no response before the timeout";
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
    asio::post(socket_.get_executor(), [self = shared_from_this()] { self->deliver_responses(); });
  }
  write_socket();
}

void GrpcChannel::close() {
  calls_.clear();
  asio::error_code ignored;
  socket_.close(ignored);
}

void GrpcChannel::read_socket() {
  socket_.async_read_some(asio::buffer(input_), [this, self = shared_from_this()](asio::error_code error, size_t size) {
    if (error || nghttp2_session_mem_recv(session_, reinterpret_cast<uint8_t*>(input_.data()), size) < 0) {
      return fail_calls();
    }
    deliver_responses();
    write_socket();
    read_socket();
  });
}

void GrpcChannel::write_socket() {
  if (!output_.empty() || !is_open()) return;
  const uint8_t* bytes = nullptr;
  for (ssize_t size = 0; output_.size() < kBufferBytes && (size = nghttp2_session_mem_send(session_, &bytes)) != 0;) {
    if (size < 0) return fail_calls();
    output_.append(view_text(bytes, size));
  }
  if (output_.empty()) return;
  asio::async_write(socket_, asio::buffer(output_), [this, self = shared_from_this()](asio::error_code error, size_t) {
    output_.clear();
    error ? fail_calls() : write_socket();
  });
}

void GrpcChannel::fail_calls() {
  asio::error_code ignored;
  socket_.close(ignored);
  for (auto& [id, call] : calls_) call.has_ended = true;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->deliver_responses(); });
}

void GrpcChannel::deliver_responses() {
  // A callback may start or cancel any call, so each step looks its call up again.
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    const int32_t id = entry->first;
    if (const std::optional<std::string> message = take_message(entry->second.response)) {
      const auto on_message = entry->second.callbacks.on_message;
      on_message(*message);
      entry = calls_.lower_bound(id);
      continue;
    }
    if (entry->second.has_ended) {
      const Call call = std::move(calls_.extract(entry).mapped());
      call.callbacks.on_end(absl::Status(static_cast<absl::StatusCode>(call.status_code), call.status_message));
    }
    entry = calls_.upper_bound(id);
  }
}

}  // namespace handoff
