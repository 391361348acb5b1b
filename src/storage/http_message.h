#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "storage/url.h"

namespace handoff {

using HttpHeaders = std::map<std::string, std::string, std::less<>>;  // By lowercase name.

struct HttpResponse {
  int status_code = 0;
  HttpHeaders headers;
  std::string body;

  bool is_success() const { return status_code / 100 == 2; }
  // Returns an empty string for a missing header.
  std::string_view get_header(std::string_view name) const {
    const auto entry = headers.find(name);
    return entry == headers.end() ? std::string_view() : entry->second;
  }
};

// Gets the body of a successful response in pieces, of which the first is empty. An error ends the request.
using BodyHandler = std::function<absl::Status(const HttpResponse& response, std::string_view bytes)>;

struct HttpRequest {
  std::string method = "GET";
  Url url;
  HttpHeaders headers;  // Host and Content-Length are added.
  std::string_view body;
  BodyHandler on_body;                     // If empty, the body goes to HttpResponse::body.
  std::optional<TimeUs> send_deadline_us;  // From then on, the request is not sent, and is kDeadlineExceeded.
};

}  // namespace handoff
