#pragma once

#include <mutex>
#include <vector>

#include "storage/http_message.h"
#include "storage/http_socket.h"

namespace handoff {

// Sends requests over reused connections. An https:// request passes through the proxy of $https_proxy, unless its host
// is a loopback address or in $no_proxy. Thread-safe.
class HttpClient {
 public:
  HttpClient(std::string ca_file, TimeUs idle_timeout_us)
      : ca_file_(std::move(ca_file)), idle_timeout_us_(idle_timeout_us) {}

  // Makes one attempt, and follows no redirect. Any status code is a response. The errors are those of HttpSocket and
  // of `request.on_body`, and do not name the URL.
  absl::StatusOr<HttpResponse> send_request(const HttpRequest& request);

 private:
  struct IdleSocket {
    std::string origin;
    HttpSocket socket;
    TimeUs idle_since_us = 0;
  };

  absl::StatusOr<HttpSocket> obtain_socket(const Url& url);
  absl::StatusOr<CertificateStore> get_certificates();

  const std::string ca_file_;
  const TimeUs idle_timeout_us_;
  std::mutex mutex_;
  CertificateStore certificates_;
  std::vector<IdleSocket> idle_sockets_;  // The most recently used one is last.
};

}  // namespace handoff
