#include "storage/http_storage.h"

#include <absl/strings/str_split.h>

#include <atomic>
#include <mutex>

#include "base/checksum.h"
#include "storage/ranged_download.h"
#include "storage/retry.h"

namespace handoff {
namespace {

constexpr int kMaxRedirectCount = 10;

std::string remove_query(const std::string& target) { return target.substr(0, target.find('?')); }

// As in RFC 3986, section 5.2.4, which keeps empty segments. `path` starts with a slash.
std::string remove_dot_segments(const std::string& path) {
  std::string result;
  bool ends_with_dots = false;
  for (const absl::string_view segment : absl::StrSplit(path.substr(1), '/')) {
    ends_with_dots = segment == "." || segment == "..";
    if (segment == ".." && !result.empty()) result.erase(result.rfind('/'));
    if (!ends_with_dots) result += '/' + std::string(segment);
  }
  return ends_with_dots ? result + '/' : result;
}

absl::StatusOr<Url> resolve_location(const Url& base, std::string_view location) {
  const std::string scheme = base.scheme == UrlScheme::kHttps ? "https:" : "http:";
  std::string text(location);
  if (location.starts_with("//")) {
    text = scheme + text;
  } else if (!is_url(location)) {
    const std::string base_path = remove_query(base.path);
    const std::string path = text.substr(0, text.find_first_of("?#"));
    const std::string directory = path.starts_with('/') ? "" : base_path.substr(0, base_path.rfind('/') + 1);
    text.replace(0, path.size(), path.empty() ? base_path : remove_dot_segments(directory + path));
    text = fmt::format("{}//{}{}", scheme, base.authority, text);
  }
  HANDOFF_ASSIGN_OR_RETURN(Url target, parse_url(text));
  if (target.scheme == UrlScheme::kHttps || target.scheme == base.scheme) return target;
  return absl::PermissionDeniedError(fmt::format("it redirects to {}, which is not https://", describe_url(text)));
}

// Passes bytes to a sink, and remembers which it has got.
struct HashingSink {
  const ByteSink sink;
  Hasher hasher;
  uint64_t offset = 0;
  absl::Status status;

  absl::Status operator()(std::string_view bytes) {
    hasher.add_bytes(bytes);
    offset += bytes.size();
    return status = sink(bytes);
  }
};

// Requests the whole `expected` object, and continues `sink` if it starts with the bytes that `sink` has got.
absl::Status download_in_one_response(std::string_view url, const ObjectInfo& expected, const GetFunction& send_get,
                                      HashingSink& sink) {
  Hasher prefix_hasher;
  uint64_t prefix_bytes = sink.offset;
  const BodyHandler on_body = [&](const HttpResponse& response, std::string_view bytes) {
    if (bytes.empty()) {
      HANDOFF_ASSIGN_OR_RETURN(const ObjectInfo info, describe_response(url, response));
      if (info.version != expected.version || info.size_bytes != expected.size_bytes)
        return describe_changed_version(url, expected.version);
      const std::string_view range = response.get_header("content-range");
      return range.empty() || range == fmt::format("bytes 0-{}/{}", info.size_bytes - 1, info.size_bytes)
                 ? absl::OkStatus()
                 : absl::PermissionDeniedError("the server has sent another range");
    }
    if (const std::string_view prefix = bytes.substr(0, prefix_bytes); !prefix.empty()) {
      prefix_hasher.add_bytes(prefix);
      bytes.remove_prefix(prefix.size());
      prefix_bytes -= prefix.size();
      if (prefix_bytes == 0 && prefix_hasher.get_checksum() != sink.hasher.get_checksum())
        return describe_changed_version(url, expected.version);
    }
    if (bytes.size() > expected.size_bytes - sink.offset)
      return absl::UnavailableError("the response exceeds its range");
    return bytes.empty() || sink(bytes).ok() ? absl::OkStatus() : absl::CancelledError();
  };
  const absl::Status status = send_get({{"range", fmt::format("bytes=0-{}", expected.size_bytes - 1)}}, on_body);
  if (absl::IsFailedPrecondition(status)) return describe_changed_version(url, expected.version);
  if (!status.ok() || (prefix_bytes == 0 && sink.offset == expected.size_bytes)) return status;
  return make_storage_error(absl::StatusCode::kUnavailable, url, "the response is shorter than its range");
}

}  // namespace

absl::Status HttpStorage::send_get(std::string_view url, const HttpHeaders& headers, const BodyHandler& on_body,
                                   Url* target) {
  const auto follow_redirects = [&] {
    for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
      HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response,
                               client_.send_request({.url = *target, .headers = headers, .on_body = on_body}));
      if (response.is_success()) return absl::OkStatus();
      const std::string_view location = response.get_header("location");
      if (response.status_code / 100 != 3 || location.empty()) {
        return absl::Status(convert_http_status(response.status_code),
                            fmt::format("the server has answered with HTTP status {}", response.status_code));
      }
      HANDOFF_ASSIGN_OR_RETURN(*target, resolve_location(*target, location));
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
    HANDOFF_ASSIGN_OR_RETURN(Url target, parse_url(url));
    absl::Status status = send_get(url, {{"range", "bytes=0-0"}}, on_body, &target);
    if (absl::IsOutOfRange(status)) status = send_get(url, {}, on_body, &target);
    return info ? *info : status;
  });
}

absl::StatusOr<ObjectInfo> HttpStorage::download_object(std::string_view url, const DownloadOptions& options,
                                                        ByteSink sink) {
  HANDOFF_ASSIGN_OR_RETURN(const Url origin, parse_url(url));
  // A redirect may change its target, so all requests go to the one that has sent the first response.
  std::mutex mutex;
  std::optional<Url> resource;
  ObjectInfo first_info;
  std::atomic<bool> has_moved = false;
  const auto request_resource = [&](const HttpHeaders& headers, const BodyHandler& on_body) {
    const std::optional<Url> first_target = (std::lock_guard(mutex), std::optional(resource));
    Url target = first_target.value_or(origin);
    const BodyHandler check_target = [&](const HttpResponse& response, std::string_view bytes) {
      if (first_target && bytes.empty() && remove_query(target.path) != remove_query(first_target->path)) {
        has_moved = true;
        return absl::PermissionDeniedError("it has begun to redirect to another path during the download");
      }
      HANDOFF_RETURN_IF_ERROR(on_body(response, bytes));
      if (bytes.empty() && !first_target) first_info = describe_response(url, response).value_or(ObjectInfo());
      if (bytes.empty()) (std::lock_guard(mutex), resource = target);
      return absl::OkStatus();
    };
    const absl::Status status = send_get(url, headers, check_target, &target);
    const bool is_redirected = first_target && *first_target != origin;
    if (!is_redirected || !(absl::IsPermissionDenied(status) || absl::IsNotFound(status))) return status;
    // The signature in the target's query may have expired.
    target = origin;
    return send_get(url, headers, check_target, &target);
  };
  HashingSink hashing_sink{sink};
  const auto add_bytes = [&](std::string_view bytes) { return hashing_sink(bytes); };
  absl::StatusOr<ObjectInfo> info = download_in_ranges(url, options, retry_timeout_us_, request_resource, add_bytes);
  if (!has_moved || !absl::IsPermissionDenied(info.status()) || !hashing_sink.status.ok()) return info;
  // The new path may have only another token, or lead to another file with the same ETag.
  const auto request_origin = [&](const HttpHeaders& headers, const BodyHandler& on_body) {
    Url target = origin;
    return send_get(url, headers, on_body, &target);
  };
  const absl::Status status = retry_while_unavailable(
      retry_timeout_us_, [&] { return download_in_one_response(url, first_info, request_origin, hashing_sink); },
      &hashing_sink.offset);
  HANDOFF_RETURN_IF_ERROR(hashing_sink.status);
  HANDOFF_RETURN_IF_ERROR(status);
  return first_info;
}

}  // namespace handoff
