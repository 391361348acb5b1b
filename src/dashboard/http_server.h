// A read-only HTTP server behind a token, on libevent.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "net/address.h"

struct bufferevent;
struct evconnlistener;
struct event_base;
struct evhttp;
struct evhttp_request;

namespace handoff {

struct HttpResponse {
  int status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::string content_security_policy = "default-src 'none'";
};

// Returns the HMAC-SHA256 in hexadecimal.
std::string compute_hmac(std::string_view key, std::string_view text);

// Answers GET and HEAD requests that carry the token as `Authorization: Bearer TOKEN` or as `?token=TOKEN`, one per
// connection. A client that cannot trust the connection sends `?nonce=TEXT&signature=HMAC` instead, where HMAC is that
// of "request/TEXT/PATH" under the token, and PATH has no leading slash. The body of a successful response is then an
// IV of 12 bytes, the AES-256-GCM ciphertext and its tag. The key is the HMAC of "response/TEXT/PATH". So a program
// that relays or replays the request learns neither the token nor the body. Not thread-safe.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(std::string_view path)>;
  // The oldest connection is closed beyond this count, so idle ones cannot use up the process's descriptors.
  static constexpr size_t kMaxConnectionCount = 64;

  static absl::StatusOr<std::unique_ptr<HttpServer>> listen(const Address& address, std::string token, Handler handler);
  ~HttpServer();

  // The numeric bound address, with the actual port.
  const Address& get_address() const { return address_; }

  // Serves requests on the calling thread for `duration_us`.
  void serve_requests(TimeUs duration_us);

 private:
  HttpServer(std::string token, Handler handler);

  bufferevent* add_connection();
  void close_oldest_connection();
  bool is_authorized(evhttp_request* request) const;
  // Returns nothing unless the request for `path` has the right signature.
  std::optional<std::string> derive_response_key(evhttp_request* request, std::string_view path) const;
  void answer_request(evhttp_request* request) const;

  const std::string token_;
  const Handler handler_;
  Address address_;
  event_base* const base_;
  evhttp* const http_;
  evconnlistener* listener_ = nullptr;
  std::deque<bufferevent*> connections_;  // Each holds a reference, which keeps its descriptor open.
};

}  // namespace handoff
