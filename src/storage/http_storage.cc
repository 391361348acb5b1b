#include "storage/http_storage.h"

#include <filesystem>

#include "storage/ranged_download.h"
#include "storage/retry.h"

namespace handoff {
namespace {

constexpr int kMaxRedirectCount = 10;

absl::StatusOr<Url> resolve_location(const Url& base, std::string_view location) {
  const std::string scheme = base.scheme == UrlScheme::kHttps ? "https:" : "http:";
  std::string text(location);
  if (location.starts_with("//")) {
    text = scheme + text;
  } else if (!is_url(location)) {
    const std::filesystem::path base_path = base.path.substr(0, base.path.find('?'));
    const std::string path = text.substr(0, text.find('?'));
    text.replace(0, path.size(), path.empty() ? base_path : (base_path.parent_path() / path).lexically_normal());
    text = fmt::format("{}//{}{}", scheme, base.authority, text);
  }
  HANDOFF_ASSIGN_OR_RETURN(Url target, parse_url(text));
  if (target.scheme == UrlScheme::kHttps || target.scheme == base.scheme) return target;
  return absl::PermissionDeniedError(fmt::format("it redirects to {}, which is not https://", describe_url(text)));
}

}  // namespace

absl::Status HttpStorage::send_get(std::string_view url, const HttpHeaders& headers, const BodyHandler& on_body) {
  HttpRequest request{.headers = headers, .on_body = on_body};
  HANDOFF_ASSIGN_OR_RETURN(request.url, parse_url(url));
  const auto follow_redirects = [&] {
    for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
      HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, client_.send_request(request));
      if (response.is_success()) return absl::OkStatus();
      const std::string_view location = response.get_header("location");
      if (response.status_code / 100 != 3 || location.empty()) {
        return absl::Status(convert_http_status(response.status_code),
                            fmt::format("the server has answered with HTTP status {}", response.status_code));
      }
      HANDOFF_ASSIGN_OR_RETURN(request.url, resolve_location(request.url, location));
    }
    return absl::PermissionDeniedError(fmt::format("it has more than {} redirects", kMaxRedirectCount));
  };
  return add_url(follow_redirects(), url);
}

// A presigned URL permits no HEAD, so this requests one byte.
absl::StatusOr<ObjectInfo> HttpStorage::stat_object(std::string_view url) {
  return retry_while_unavailable(retry_timeout_us_, [&]() -> absl::StatusOr<ObjectInfo> {
    std::optional<absl::StatusOr<ObjectInfo>> info;
    const BodyHandler on_body = [&](const HttpResponse& response, std::string_view) {
      info = describe_response(url, response);
      // The server may have ignored the range.
      return response.get_header("content-length") == "1" ? absl::OkStatus() : absl::CancelledError();
    };
    absl::Status status = send_get(url, {{"range", "bytes=0-0"}}, on_body);
    if (absl::IsOutOfRange(status)) status = send_get(url, {}, on_body);
    return info ? *info : status;
  });
}

absl::StatusOr<ObjectInfo> HttpStorage::download_object(std::string_view url, const DownloadOptions& options,
                                                        ByteSink sink) {
  return download_in_ranges(url, options, retry_timeout_us_, std::bind_front(&HttpStorage::send_get, this, url), sink);
}

}  // namespace handoff
