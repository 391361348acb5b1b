#include "dashboard/http_server.h"

#include <absl/strings/escaping.h>
#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/keyvalq_struct.h>
#include <event2/listener.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>

#include "base/check.h"
#include "base/log.h"
#include "base/random.h"
#include "net/socket.h"

namespace handoff {
namespace {

constexpr int kTimeoutSeconds = 10;
constexpr size_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kMaxBufferedBytes = 2 * kMaxHeaderBytes;

bool matches_secret(const char* text, std::string_view secret) {
  return text != nullptr && std::string_view(text).size() == secret.size() &&
         CRYPTO_memcmp(text, secret.data(), secret.size()) == 0;
}

// Returns "" if the request has no such query parameter.
std::string find_parameter(evhttp_request* request, const char* name) {
  const char* query = evhttp_uri_get_query(evhttp_request_get_evhttp_uri(request));
  evkeyvalq parameters;
  if (query == nullptr || evhttp_parse_query_str(query, &parameters) != 0) return "";
  const char* text = evhttp_find_header(&parameters, name);
  std::string value = text == nullptr ? "" : text;
  evhttp_clear_headers(&parameters);
  return value;
}

// Makes evhttp drop the connection, if it still uses it. It would not notice the end of a stream that it has stopped
// reading.
void abort_connection(bufferevent* connection) {
  ::shutdown(bufferevent_getfd(connection), SHUT_RDWR);
  bufferevent_trigger_event(connection, BEV_EVENT_READING | BEV_EVENT_ERROR, 0);
  bufferevent_disable(connection, EV_READ | EV_WRITE);
}

// evhttp has no limit for a chunk-size line. At the watermark, libevent would call it for that line without end.
void abort_if_full(evbuffer* input, const evbuffer_cb_info* /*change*/, void* connection) {
  if (evbuffer_get_length(input) >= kMaxBufferedBytes) abort_connection(static_cast<bufferevent*>(connection));
}

// Returns a random IV, the AES-256-GCM ciphertext and its tag. `key` has 32 bytes.
std::string encrypt_body(const std::string& key, std::string_view body) {
  constexpr size_t kIvBytes = 12;
  constexpr size_t kTagBytes = 16;
  std::string result = absl::HexStringToBytes(generate_random_hex(kIvBytes));
  result.append(body).append(kTagBytes, '\0');
  auto* const iv = reinterpret_cast<unsigned char*>(result.data());
  unsigned char* const text = iv + kIvBytes;
  unsigned char* const tag = text + body.size();
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size_bytes = 0;
  HANDOFF_CHECK(context != nullptr &&
                    EVP_EncryptInit_ex(context.get(), EVP_aes_256_gcm(), nullptr,
                                       reinterpret_cast<const unsigned char*>(key.data()), iv) == 1 &&
                    EVP_EncryptUpdate(context.get(), text, &size_bytes, text, static_cast<int>(body.size())) == 1 &&
                    EVP_EncryptFinal_ex(context.get(), tag, &size_bytes) == 1 &&
                    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1,
                "cannot encrypt a response");
  return result;
}

}  // namespace

std::string compute_hmac(std::string_view key, std::string_view text) {
  std::array<char, EVP_MAX_MD_SIZE> digest{};
  unsigned size_bytes = 0;
  HANDOFF_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), reinterpret_cast<unsigned char*>(digest.data()), &size_bytes) != nullptr,
                "cannot compute an HMAC");
  return absl::BytesToHexString({digest.data(), size_bytes});
}

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::listen(const Address& address, std::string token,
                                                               Handler handler) {
  asio::io_context resolver_context;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, resolve_address(resolver_context, address));
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor socket, open_listening_socket(endpoints.at(0)));
  std::unique_ptr<HttpServer> server(new HttpServer(std::move(token), std::move(handler)));
  server->address_ = get_socket_address(socket.get());
  evhttp_bound_socket* const bound_socket = evhttp_accept_socket_with_handle(server->http_, socket.get());
  if (bound_socket == nullptr) return make_errno_status(errno, "evhttp_accept_socket_with_handle");
  socket.release();
  server->listener_ = evhttp_bound_socket_get_listener(bound_socket);
  // After EMFILE the socket stays readable, so accept(2) is repeated only by the next serve_requests.
  evconnlistener_set_error_cb(server->listener_,
                              [](evconnlistener* listener, void*) { evconnlistener_disable(listener); });
  return server;
}

HttpServer::HttpServer(std::string token, Handler handler)
    : token_(std::move(token)), handler_(std::move(handler)), base_(event_base_new()), http_(evhttp_new(base_)) {
  HANDOFF_CHECK(base_ != nullptr && http_ != nullptr, "cannot initialize libevent");
  // By default, libevent writes to stderr, which may block.
  event_set_log_callback([](int, const char* message) { log_warning("libevent: {}", message); });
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
  evconnlistener_enable(listener_);
  event_base_loopexit(base_, &duration);
  event_base_dispatch(base_);
}

bufferevent* HttpServer::add_connection() {
  if (connections_.size() == kMaxConnectionCount) {
    close_oldest_connection();
  }
  bufferevent* connection = bufferevent_socket_new(base_, -1, BEV_OPT_CLOSE_ON_FREE);
  HANDOFF_CHECK(connection != nullptr, "cannot allocate a bufferevent");
  bufferevent_setwatermark(connection, EV_READ, 0, kMaxBufferedBytes);
  evbuffer_add_cb(bufferevent_get_input(connection), abort_if_full, connection);
  bufferevent_incref(connection);
  return connections_.emplace_back(connection);
}

void HttpServer::close_oldest_connection() {
  abort_connection(connections_.front());
  bufferevent_decref(connections_.front());
  connections_.pop_front();
}

bool HttpServer::is_authorized(evhttp_request* request) const {
  const char* header = evhttp_find_header(evhttp_request_get_input_headers(request), "Authorization");
  return matches_secret(header, "Bearer " + token_) || matches_secret(find_parameter(request, "token").c_str(), token_);
}

std::optional<std::string> HttpServer::derive_response_key(evhttp_request* request, std::string_view path) const {
  const std::string subject = find_parameter(request, "nonce").append(path);
  if (!matches_secret(find_parameter(request, "signature").c_str(), compute_hmac(token_, "request/" + subject)))
    return std::nullopt;
  return absl::HexStringToBytes(compute_hmac(token_, "response/" + subject));
}

void HttpServer::answer_request(evhttp_request* request) const {
  evkeyvalq* headers = evhttp_request_get_output_headers(request);
  HttpResponse response{.status_code = 401,
                        .body =
                            "Missing or wrong token. The URL is in the file dashboard-url in the scheduler's state "
                            "directory.\n"};
  const char* const uri_path = evhttp_uri_get_path(evhttp_request_get_evhttp_uri(request));
  const std::string_view path = uri_path == nullptr ? "" : uri_path;
  const std::optional<std::string> key = derive_response_key(request, path);
  if (key || is_authorized(request)) {
    response = handler_(path);
    if (key && response.status_code == HTTP_OK)
      response = {.content_type = "application/octet-stream", .body = encrypt_body(*key, response.body)};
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
