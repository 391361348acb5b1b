#include "storage/http_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "storage/environment_variables.h"
#include "storage/http_exchange.h"

namespace handoff {
namespace {

constexpr size_t kMaxIdleSocketCount = 64;
// Servers and firewalls drop idle connections, some of them silently. AWS does so after about 20 s.
constexpr TimeUs kMaxIdleUs = 15 * kSecond;

std::string get_origin(const Url& url) { return (url.scheme == UrlScheme::kHttps ? "s/" : "/") + url.authority; }

absl::StatusOr<Address> parse_authority(const std::string& authority, uint16_t default_port) {
  const bool has_port = !authority.ends_with(']') && authority.find(':') != authority.npos;
  return parse_address(has_port ? authority : fmt::format("{}:{}", authority, default_port));
}

// Returns [USER:PASSWORD@]HOST[:PORT], or nothing for a direct connection.
std::string find_proxy(const std::string& host) {
  if (is_loopback_host(host)) return "";
  const std::string exceptions = get_first_variable({"no_proxy", "NO_PROXY"});
  for (absl::string_view domain : absl::StrSplit(exceptions, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    if (domain.front() == '.') domain.remove_prefix(1);
    if (domain == "*" || absl::EndsWithIgnoreCase('.' + host, '.' + std::string(domain))) return "";
  }
  std::string proxy = get_first_variable({"https_proxy", "HTTPS_PROXY"});
  if (is_url(proxy)) proxy.erase(0, proxy.find("//") + 2);
  if (proxy.ends_with('/')) proxy.pop_back();
  return proxy;
}

absl::StatusOr<HttpSocket> open_tunnel(const std::string& proxy, const Address& target, TimeUs idle_timeout_us) {
  HttpRequest request{.method = "CONNECT",
                      .url = {.authority = format_address(target), .path = format_address(target)}};
  const size_t host_index = proxy.rfind('@') + 1;
  if (host_index > 0) {
    request.headers["proxy-authorization"] =
        "Basic " + absl::Base64Escape(unescape_url_text(proxy.substr(0, host_index - 1)));
  }
  HANDOFF_ASSIGN_OR_RETURN(const Address address, parse_authority(proxy.substr(host_index), 80));
  HANDOFF_ASSIGN_OR_RETURN(HttpSocket socket, HttpSocket::connect(address, idle_timeout_us));
  bool is_reusable = false;
  HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, exchange_messages(socket, request, &is_reusable));
  if (response.is_success()) return socket;
  return absl::Status(
      response.status_code >= 500 ? absl::StatusCode::kUnavailable : absl::StatusCode::kPermissionDenied,
      fmt::format("the proxy {} has answered with HTTP status {}", format_address(address), response.status_code));
}

}  // namespace

absl::StatusOr<HttpResponse> HttpClient::send_request(const HttpRequest& request) {
  HANDOFF_ASSIGN_OR_RETURN(HttpSocket socket, obtain_socket(request.url));
  bool is_reusable = false;
  absl::StatusOr<HttpResponse> response = exchange_messages(socket, request, &is_reusable);
  if (is_reusable) {
    const std::lock_guard lock(mutex_);
    if (idle_sockets_.size() == kMaxIdleSocketCount) idle_sockets_.erase(idle_sockets_.begin());
    idle_sockets_.push_back({get_origin(request.url), std::move(socket), get_time_us()});
  }
  return response;
}

absl::StatusOr<HttpSocket> HttpClient::obtain_socket(const Url& url) {
  {
    const std::string origin = get_origin(url);
    const std::lock_guard lock(mutex_);
    const TimeUs now_us = get_time_us();
    std::erase_if(idle_sockets_, [&](const IdleSocket& idle) { return now_us - idle.idle_since_us > kMaxIdleUs; });
    for (size_t index = idle_sockets_.size(); index-- > 0;) {
      if (idle_sockets_[index].origin != origin) continue;
      HttpSocket socket = std::move(idle_sockets_[index].socket);
      idle_sockets_.erase(idle_sockets_.begin() + index);
      if (!socket.is_readable()) return socket;
    }
  }
  HANDOFF_ASSIGN_OR_RETURN(const Address address,
                           parse_authority(url.authority, url.scheme == UrlScheme::kHttps ? 443 : 80));
  if (url.scheme != UrlScheme::kHttps) return HttpSocket::connect(address, idle_timeout_us_);
  HANDOFF_ASSIGN_OR_RETURN(const CertificateStore certificates, get_certificates());
  const std::string proxy = find_proxy(address.host);
  HANDOFF_ASSIGN_OR_RETURN(HttpSocket socket, proxy.empty() ? HttpSocket::connect(address, idle_timeout_us_)
                                                            : open_tunnel(proxy, address, idle_timeout_us_));
  HANDOFF_RETURN_IF_ERROR(socket.start_tls(certificates, address.host));
  return socket;
}

absl::StatusOr<CertificateStore> HttpClient::get_certificates() {
  const std::lock_guard lock(mutex_);
  if (certificates_ == nullptr) {
    HANDOFF_ASSIGN_OR_RETURN(certificates_, load_certificates(ca_file_));
  }
  return certificates_;
}

}  // namespace handoff
