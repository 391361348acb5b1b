#include "storage/ranged_download.h"

#include <absl/time/time.h>

#include <charconv>
#include <cstring>

#include "storage/part_pipeline.h"
#include "storage/retry.h"
#include "storage/s3_metadata.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr int kOk = 200;
constexpr int kAccepted = 202;
constexpr int kPartialContent = 206;
// Until a download fails, the status of its job does not name the outage, and no other worker tries.
constexpr TimeUs kMaxOutageWaitUs = 300 * kSecond;

std::optional<uint64_t> parse_number_after(std::string_view text, std::string_view separator) {
  const size_t index = text.find(separator);
  uint64_t number = 0;
  if (index == text.npos ||
      std::from_chars(text.data() + index + separator.size(), text.data() + text.size(), number).ec != std::errc())
    return std::nullopt;
  return number;
}

// Downloads the bytes from one offset to another, from one version of the object. Not thread-safe.
class RangeReader {
 public:
  RangeReader(std::string_view url, const DownloadOptions& options, uint64_t offset, uint64_t end_offset, ByteSink sink)
      : url_(url),
        version_(options.expected_version),
        size_bytes_(options.expected_size_bytes),
        offset_(offset),
        end_offset_(end_offset),
        sink_(sink) {}

  // A range from offset 0 extends to the end of the object if the server ignores it.
  absl::Status read_range(TimeUs retry_timeout_us, const GetFunction& send_get) {
    const absl::Status status = retry_while_unavailable(
        retry_timeout_us, [&] { return make_attempt(send_get); }, &offset_);
    HANDOFF_RETURN_IF_ERROR(sink_status_);
    return absl::IsFailedPrecondition(status) ? describe_changed_version(url_, version_) : status;
  }

  const ObjectInfo& get_info() const { return info_; }
  uint64_t get_offset() const { return offset_; }

 private:
  absl::Status make_attempt(const GetFunction& send_get) {
    HttpHeaders headers = {{"range", fmt::format("bytes={}-{}", offset_, end_offset_ - 1)}};
    // Only a strong ETag has no '@'. Each response is checked too, because a server may ignore the condition.
    if (!version_.empty() && version_.find('@') == version_.npos) headers["if-match"] = '"' + version_ + '"';
    const BodyHandler on_body = [&](const HttpResponse& response, std::string_view bytes) {
      return bytes.empty() ? check_headers(response) : add_bytes(bytes);
    };
    absl::Status status = send_get(headers, on_body);
    if (absl::IsOutOfRange(status)) {
      // No range of an empty object is valid.
      if (offset_ > 0) return describe_changed_version(url_, version_);
      headers.erase("range");
      status = send_get(headers, on_body);
    }
    if (offset_ == end_offset_ && absl::IsUnavailable(status) && !info_.version.empty()) return absl::OkStatus();
    if (status.ok() && offset_ < end_offset_)
      return make_storage_error(absl::StatusCode::kUnavailable, url_, "the response is shorter than its range");
    return status;
  }

  absl::Status check_headers(const HttpResponse& response) {
    HANDOFF_ASSIGN_OR_RETURN(info_, describe_response(url_, response));
    if (version_.empty()) version_ = info_.version;
    if (!size_bytes_) size_bytes_ = info_.size_bytes;
    if (info_.version != version_ || info_.size_bytes != *size_bytes_) return describe_changed_version(url_, version_);
    const bool is_partial = response.status_code == kPartialContent;
    response_offset_ = is_partial ? parse_number_after(response.get_header("content-range"), " ").value_or(-1) : 0;
    if (response_offset_ > offset_)
      return make_storage_error(absl::StatusCode::kPermissionDenied, url_, "the server has sent another range");
    if (is_first_range_) end_offset_ = is_partial ? std::min(end_offset_, info_.size_bytes) : info_.size_bytes;
    return absl::OkStatus();
  }

  absl::Status add_bytes(std::string_view bytes) {
    const uint64_t start_offset = std::exchange(response_offset_, response_offset_ + bytes.size());
    if (start_offset >= end_offset_) return absl::UnavailableError("the response exceeds its range");
    if (response_offset_ <= offset_) return absl::OkStatus();
    bytes = bytes.substr(offset_ - start_offset, end_offset_ - offset_);
    offset_ += bytes.size();
    sink_status_ = sink_(bytes);
    return sink_status_.ok() ? absl::OkStatus() : absl::CancelledError();
  }

  const std::string_view url_;
  std::string version_;
  std::optional<uint64_t> size_bytes_;
  uint64_t offset_;
  uint64_t end_offset_;
  const ByteSink sink_;
  const bool is_first_range_ = offset_ == 0;
  uint64_t response_offset_ = 0;  // Of the next byte of the current response.
  ObjectInfo info_;
  absl::Status sink_status_;
};

}  // namespace

absl::StatusCode convert_http_status(int status_code) {
  switch (status_code) {
    case 404:
    case 410:
      return absl::StatusCode::kNotFound;
    case 412:
      return absl::StatusCode::kFailedPrecondition;
    case 416:
      return absl::StatusCode::kOutOfRange;
    case 408:
    case 429:
      return absl::StatusCode::kUnavailable;
    case 501:  // Not Implemented.
    case 507:  // Insufficient Storage.
      return absl::StatusCode::kPermissionDenied;
    default:
      return status_code >= 500 ? absl::StatusCode::kUnavailable : absl::StatusCode::kPermissionDenied;
  }
}

std::string remove_quotes(std::string_view etag) {
  return std::string(etag.size() >= 2 && etag.front() == '"' ? etag.substr(1, etag.size() - 2) : etag);
}

std::optional<absl::Time> parse_http_date(std::string_view text) {
  absl::Time time;
  return absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", std::string(text), &time, nullptr) ? std::optional(time)
                                                                                         : std::nullopt;
}

absl::StatusOr<ObjectInfo> describe_response(std::string_view url, const HttpResponse& response) {
  if (response.status_code != kOk && response.status_code != kPartialContent) {
    // With 202, the server is still staging the file.
    return make_storage_error(
        response.status_code == kAccepted ? absl::StatusCode::kUnavailable : absl::StatusCode::kPermissionDenied, url,
        fmt::format("the server has answered with HTTP status {} instead of the file", response.status_code));
  }
  const std::optional<uint64_t> size_bytes = response.status_code == kPartialContent
                                                 ? parse_number_after(response.get_header("content-range"), "/")
                                                 : parse_number_after(response.get_header("content-length"), "");
  const std::string_view etag = response.get_header("etag");
  const std::string time_text(response.get_header("last-modified"));
  if (!size_bytes || (etag.empty() && time_text.empty())) {
    return make_storage_error(absl::StatusCode::kPermissionDenied, url,
                              "it has no version, because the server must send its size, and ETag or Last-Modified");
  }
  ObjectInfo info{.size_bytes = *size_bytes};
  const bool has_strong_etag = etag.size() > 2 && (etag.starts_with('"') || has_scheme(url, UrlScheme::kS3));
  info.change_stamp = info.version =
      has_strong_etag ? remove_quotes(etag) : fmt::format("{}@{}{}", *size_bytes, time_text, etag);
  if (const std::optional<absl::Time> time = parse_http_date(time_text)) info.modified_at_ns = absl::ToUnixNanos(*time);
  info.is_executable = !response.get_header(kExecutableHeader).empty();
  info.link_target = unescape_url_text(response.get_header(kLinkHeader));
  return info;
}

absl::StatusOr<ObjectInfo> download_in_ranges(std::string_view url, const DownloadOptions& options,
                                              TimeUs retry_timeout_us, const GetFunction& send_get, ByteSink sink) {
  const TimeUs started_at_us = get_time_us();
  RangeReader first_range(url, options, 0, kPartBytes, sink);
  HANDOFF_RETURN_IF_ERROR(first_range.read_range(retry_timeout_us, send_get));
  const ObjectInfo& info = first_range.get_info();
  const uint64_t start_offset = first_range.get_offset();
  if (start_offset >= info.size_bytes) return info;
  const auto download_part = [&](uint64_t index, std::span<char> buffer) {
    const uint64_t offset = start_offset + index * kPartBytes;
    const auto append_bytes = [&](std::string_view bytes) {
      std::memcpy(buffer.data(), bytes.data(), bytes.size());
      buffer = buffer.subspan(bytes.size());
      return absl::OkStatus();
    };
    // An error discards the bytes so far, so the part waits for as long as those have taken.
    const TimeUs timeout_us = std::max(retry_timeout_us, std::min(get_time_us() - started_at_us, kMaxOutageWaitUs));
    return RangeReader(url, {info.version, info.size_bytes}, offset, offset + buffer.size(), append_bytes)
        .read_range(timeout_us, send_get);
  };
  const auto deliver_part = [&](uint64_t, std::span<char> buffer) { return sink({buffer.data(), buffer.size()}); };
  HANDOFF_RETURN_IF_ERROR(run_part_pipeline(info.size_bytes - start_offset, kPartBytes,
                                            {.transfer = download_part, .finish = deliver_part}));
  return info;
}

}  // namespace handoff
