#include "dashboard/http_server.h"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/keyvalq_struct.h>
#include <openssl/crypto.h>

#include "base/check.h"
#include "net/socket.h"

namespace handoff {
namespace {

constexpr int kTimeoutSeconds = 10;
constexpr size_t kMaxHeaderBytes = 16 << 10;

bool matches_secret(const char* text, std::string_view secret) {
  return text != nullptr && std::string_view(text).size() == secret.size() &&
         CRYPTO_memcmp(text, secret.data(), secret.size()) == 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::listen(const Address& address, std::string token,
                                                               Handler handler) {
  asio::io_context resolver_context;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, resolve_address(resolver_context, address));
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor socket, open_listening_socket(endpoints.at(0)));
  std::unique_ptr<HttpServer> server(new HttpServer(std::move(token), std::move(handler)));
  server->address_ = get_socket_address(socket.get());
  if (evhttp_accept_socket(server->http_, socket.get()) != 0) return make_errno_status(errno, "evhttp_accept_socket");
  socket.release();
  return server;
}

HttpServer::HttpServer(std::string token, Handler handler)
    : token_(std::move(token)), handler_(std::move(handler)), base_(event_base_new()), http_(evhttp_new(base_)) {
  HANDOFF_CHECK(base_ != nullptr && http_ != nullptr, "cannot initialize libevent");
  evhttp_set_allowed_methods(http_, EVHTTP_REQ_GET | EVHTTP_REQ_HEAD);
  evhttp_set_timeout(http_, kTimeoutSeconds);
  evhttp_set_max_headers_size(http_, kMaxHeaderBytes);
  evhttp_set_max_body_size(http_, 0);
  evhttp_set_bevcb(
      http_, [](event_base*, void* self) { return static_cast<HttpServer*>(self)->add_connection(); }, this);
  evhttp_set_gencb(
      http_, [](evhttp_request* request, void* self) { static_cast<HttpServer*>(self)->answer_request(request); },
      this);
}

HttpServer::~HttpServer() {
  while (!connections_.empty()) close_oldest_connection();
  evhttp_free(http_);
  event_base_free(base_);
}

void HttpServer::serve_requests(TimeUs duration_us) {
  const timeval duration{.tv_sec = duration_us / kSecond, .tv_usec = duration_us % kSecond};
  event_base_loopexit(base_, &duration);
  event_base_dispatch(base_);
}

bufferevent* HttpServer::add_connection() {
  if (connections_.size() == kMaxConnectionCount) {
    close_oldest_connection();
  }
  bufferevent* connection = bufferevent_socket_new(base_, -1, BEV_OPT_CLOSE_ON_FREE);
  HANDOFF_CHECK(connection != nullptr, "cannot allocate a bufferevent");
  bufferevent_setwatermark(connection, EV_READ, 0, 2 * kMaxHeaderBytes);
  bufferevent_incref(connection);
  return connections_.emplace_back(connection);
}

void HttpServer::close_oldest_connection() {
  // If evhttp still uses the connection, it reads the end of the stream and drops its own reference.
  ::shutdown(bufferevent_getfd(connections_.front()), SHUT_RDWR);
  bufferevent_decref(connections_.front());
  connections_.pop_front();
}

bool HttpServer::is_authorized(evhttp_request* request) const {
  const char* header = evhttp_find_header(evhttp_request_get_input_headers(request), "Authorization");
  if (matches_secret(header, "Bearer " + token_)) return true;
  const char* query = evhttp_uri_get_query(evhttp_request_get_evhttp_uri(request));
  evkeyvalq parameters;
  if (query == nullptr || evhttp_parse_query_str(query, &parameters) != 0) return false;
  const bool has_token = matches_secret(evhttp_find_header(&parameters, "token"), token_);
  evhttp_clear_headers(&parameters);
  return has_token;
}

void HttpServer::answer_request(evhttp_request* request) const {
  evkeyvalq* headers = evhttp_request_get_output_headers(request);
  HttpResponse response{.status_code = 401,
                        .body =
                            "Missing or wrong token. The URL is in the file dashboard-url in the scheduler's state "
                            "directory.\n"};
  if (is_authorized(request)) {
    const char* path = evhttp_uri_get_path(evhttp_request_get_evhttp_uri(request));
    response = handler_(path == nullptr ? "" : path);
    // The page of one member reads the views of the others. It is the token that grants access, and no cookie.
    evhttp_add_header(headers, "Access-Control-Allow-Origin", "*");
  } else {
    evhttp_add_header(headers, "WWW-Authenticate", "Bearer");
  }
  evhttp_add_header(headers, "Content-Type", response.content_type.c_str());
  evhttp_add_header(headers, "Content-Security-Policy", response.content_security_policy.c_str());
  evhttp_add_header(headers, "X-Content-Type-Options", "nosniff");
  evhttp_add_header(headers, "Referrer-Policy", "no-referrer");
  evhttp_add_header(headers, "Cache-Control", "no-store");
  evhttp_add_header(headers, "Connection", "close");
  if (evhttp_request_get_command(request) == EVHTTP_REQ_GET) {
    evbuffer_add(evhttp_request_get_output_buffer(request), response.body.data(), response.body.size());
  }
  evhttp_send_reply(request, response.status_code, nullptr, nullptr);
}

}  // namespace handoff
