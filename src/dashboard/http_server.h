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
// connection. Before a client sends the token, it can verify the server with `?challenge=TEXT&signature=HMAC`, where
// HMAC is that of "request/MEMBER_INDEX/TEXT" under the token. The answer is that of "response/MEMBER_INDEX/TEXT". The
// index keeps another program from relaying the challenge to another member. Not thread-safe.
class HttpServer {
 public:
  struct Identity {
    std::string token;
    size_t member_index = 0;
  };
  using Handler = std::function<HttpResponse(std::string_view path)>;
  // The oldest connection is closed beyond this count, so idle ones cannot use up the process's descriptors.
  static constexpr size_t kMaxConnectionCount = 64;

  static absl::StatusOr<std::unique_ptr<HttpServer>> listen(const Address& address, Identity identity, Handler handler);
  ~HttpServer();

  // The numeric bound address, with the actual port.
  const Address& get_address() const { return address_; }

  // Serves requests on the calling thread for `duration_us`.
  void serve_requests(TimeUs duration_us);

 private:
  HttpServer(Identity identity, Handler handler);

  bufferevent* add_connection();
  void close_oldest_connection();
  bool is_authorized(evhttp_request* request) const;
  // Returns nothing unless the request has a challenge with the right signature.
  std::optional<std::string> answer_challenge(evhttp_request* request) const;
  void answer_request(evhttp_request* request) const;

  const Identity identity_;
  const Handler handler_;
  Address address_;
  event_base* const base_;
  evhttp* const http_;
  evconnlistener* listener_ = nullptr;
  std::deque<bufferevent*> connections_;  // Each holds a reference, which keeps its descriptor open.
};

}  // namespace handoff
