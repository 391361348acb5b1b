#include "storage/http_exchange.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/beast/http/basic_parser.hpp>
#include <cstring>

namespace handoff {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using BeastText = boost::beast::string_view;

constexpr size_t kBufferBytes = 256 * 1024;
constexpr size_t kMaxHeaderBytes = 64 * 1024;
// Of a body that is kept in memory. A listing of 1,000 escaped keys of 1,024 bytes has about 3 MiB.
constexpr size_t kMaxBodyBytes = 16 << 20;

class ResponseParser final : public http::basic_parser<false> {
 public:
  explicit ResponseParser(const HttpRequest& request) : request_(request) {
    header_limit(kMaxHeaderBytes);
    body_limit(UINT64_MAX);
    skip(request.method == "HEAD" || request.method == "CONNECT");
  }

  HttpResponse response;
  absl::Status body_status;

 private:
  size_t add_body(BeastText bytes, error_code& error) {
    if (request_.on_body && response.is_success()) {
      body_status = request_.on_body(response, {bytes.data(), bytes.size()});
    } else if (response.body.append(bytes.data(), bytes.size()).size() > kMaxBodyBytes) {
      body_status = absl::UnavailableError(fmt::format("the response is longer than {} bytes", kMaxBodyBytes));
    }
    if (!body_status.ok()) error = http::error::body_limit;
    return bytes.size();
  }

  void on_response_impl(int status_code, BeastText, int, error_code&) override { response.status_code = status_code; }
  void on_field_impl(http::field, BeastText name, BeastText value, error_code&) override {
    response.headers[absl::AsciiStrToLower(std::string(name))] = std::string(value);
  }
  void on_header_impl(error_code& error) override { add_body("", error); }
  size_t on_body_impl(BeastText bytes, error_code& error) override { return add_body(bytes, error); }
  size_t on_chunk_body_impl(uint64_t, BeastText bytes, error_code& error) override { return add_body(bytes, error); }
  void on_request_impl(http::verb, BeastText, BeastText, int, error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, BeastText, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  const HttpRequest& request_;
};

class ResponseReader {
 public:
  explicit ResponseReader(HttpSocket& socket) : socket_(socket) {}

  absl::Status read_response(ResponseParser& parser) {
    for (bool needs_bytes = pending_.empty(); !parser.is_done();) {
      error_code error;
      if (needs_bytes) {
        if (!pending_.empty()) std::memmove(buffer_.get(), pending_.data(), pending_.size());
        HANDOFF_ASSIGN_OR_RETURN(const size_t count, socket_.receive_bytes({buffer_.get() + pending_.size(),
                                                                            kBufferBytes - pending_.size()}));
        pending_ = {buffer_.get(), pending_.size() + count};
        if (count == 0) {
          if (parser.got_some()) parser.put_eof(error);
          if (parser.is_done() && !error) break;
          return absl::UnavailableError("the server has closed the connection before the end of its response");
        }
      }
      pending_.remove_prefix(parser.put(boost::asio::buffer(pending_.data(), pending_.size()), error));
      HANDOFF_RETURN_IF_ERROR(parser.body_status);
      if (error && error != http::error::need_more)
        return absl::UnavailableError("invalid HTTP response: " + error.message());
      needs_bytes = error || pending_.empty();
    }
    return absl::OkStatus();
  }

  bool has_pending_bytes() const { return !pending_.empty(); }

 private:
  HttpSocket& socket_;
  const std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  std::string_view pending_;
};

absl::StatusOr<std::string> format_head(const HttpRequest& request) {
  HttpHeaders headers = request.headers;
  headers.try_emplace("host", request.url.authority);
  headers.try_emplace("user-agent", "handoff");
  headers.try_emplace("accept-encoding", "identity");
  if (request.method == "PUT" || request.method == "POST")
    headers["content-length"] = std::to_string(request.body.size());
  std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.method, request.url.path);
  for (const auto& [name, value] : headers) {
    if (value.find_first_of("\r\n") != value.npos)
      return absl::PermissionDeniedError(fmt::format("the value of the header {} has a line break", name));
    head += fmt::format("{}: {}\r\n", name, value);
  }
  return head + "\r\n";
}

}  // namespace

absl::StatusOr<HttpResponse> exchange_messages(HttpSocket& socket, const HttpRequest& request, bool* is_reusable) {
  *is_reusable = false;
  HANDOFF_ASSIGN_OR_RETURN(std::string head, format_head(request));
  const bool has_short_body = request.body.size() <= kMaxHeaderBytes;
  if (has_short_body) head += request.body;
  socket.set_reset_on_close(true);
  // A timer's thread would be paused together with this one.
  if (request.send_deadline_us && get_time_us() >= *request.send_deadline_us)
    return absl::DeadlineExceededError("the deadline of the request has passed");
  absl::Status send_status = socket.send_bytes(head);
  if (send_status.ok() && !has_short_body) send_status = socket.send_bytes(request.body);
  // A server may refuse a request and close the connection without reading the body.
  if (!send_status.ok() && !socket.is_readable()) return send_status;
  ResponseReader reader(socket);
  while (true) {
    ResponseParser parser(request);
    if (const absl::Status status = reader.read_response(parser); !status.ok())
      return send_status.ok() ? status : send_status;
    if (parser.response.status_code / 100 == 1) continue;
    socket.set_reset_on_close(!send_status.ok());
    *is_reusable = send_status.ok() && parser.keep_alive() && !reader.has_pending_bytes();
    return std::move(parser.response);
  }
}

}  // namespace handoff
