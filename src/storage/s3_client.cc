#include "storage/s3_client.h"

#include <absl/strings/str_replace.h>

#include "base/utf8.h"
#include "storage/ranged_download.h"
#include "storage/retry.h"
#include "storage/s3_signature.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr size_t kMaxMessageBytes = 300;

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> values) {
  return std::ranges::find(values, text) != values.end();
}

bool is_host_label(std::string_view text) {
  return !text.empty() && text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == text.npos;
}

// A response to HEAD has no error code.
bool may_reject_credentials(int status_code, std::string_view code) {
  return is_one_of(code, {"ExpiredToken", "InvalidToken", "InvalidTokenId", "TokenRefreshRequired",
                          "InvalidAccessKeyId", "SignatureDoesNotMatch"}) ||
         (code.empty() && (status_code == 400 || status_code == 403));
}

absl::Status describe_failure(const HttpResponse& response, const XmlElement& error, const S3Credentials& credentials) {
  const absl::Status status = convert_s3_error(response.status_code, error);
  std::string message = absl::StrReplaceAll(
      status.message(),
      {{credentials.access_key_id, "..."}, {credentials.secret_access_key, "..."}, {credentials.session_token, "..."}});
  message = replace_invalid_utf8(message.substr(0, kMaxMessageBytes));
  if (response.status_code == 403 && credentials.access_key_id.empty())
    message += "; this process has neither AWS_ACCESS_KEY_ID nor a credentials_command for the bucket";
  return {status.code(), message};
}

}  // namespace

absl::Status convert_s3_error(int status_code, const XmlElement& error) {
  const std::string_view name = error.get_text("Code");
  absl::StatusCode code = convert_http_status(status_code);
  if (is_one_of(name, {"BadDigest", "ConditionalRequestConflict", "IncompleteBody", "InternalError", "OperationAborted",
                       "RequestTimeout", "ServiceUnavailable", "SlowDown"}))
    code = absl::StatusCode::kUnavailable;
  if (is_one_of(name, {"NoSuchKey", "NoSuchUpload"})) code = absl::StatusCode::kNotFound;
  if (name == "NoSuchBucket") code = absl::StatusCode::kPermissionDenied;
  if (name == "MetadataTooLarge") code = absl::StatusCode::kInvalidArgument;  // For the target of a link.
  if (name.empty()) return {code, fmt::format("the server has answered with HTTP status {}", status_code)};
  return {code, fmt::format("{} (HTTP status {}): {}", name, status_code, error.get_text("Message"))};
}

absl::StatusOr<Url> make_s3_target(const S3Request& request, const std::string& endpoint, const std::string& region) {
  HANDOFF_ASSIGN_OR_RETURN(const Url object, parse_url(request.url));
  // kInvalidArgument would say that the URL is at fault, which no other worker can then use either.
  if (!endpoint.empty() && !parse_url(endpoint).value_or(Url()).is_http())
    return absl::PermissionDeniedError(
        fmt::format("endpoint={} is not a URL such as https://HOST:PORT", describe_url(endpoint)));
  const std::string aws_host = fmt::format("s3.{}.amazonaws.com{}", region, region.starts_with("cn-") ? ".cn" : "");
  // AWS's wildcard certificate does not cover a bucket name with dots.
  const bool is_in_host = endpoint.empty() && is_host_label(object.authority);
  const std::string bucket_url = is_in_host         ? fmt::format("https://{}.{}/", object.authority, aws_host)
                                 : endpoint.empty() ? fmt::format("https://{}/{}", aws_host, object.authority)
                                                    : join_url(endpoint, object.authority);
  HANDOFF_ASSIGN_OR_RETURN(Url target, parse_url(request.is_for_bucket ? bucket_url
                                                                       : bucket_url + (is_in_host ? "" : "/") +
                                                                             escape_url_text(object.path, "/")));
  char separator = '?';
  for (const auto& [name, value] : request.query)
    target.path += fmt::format("{}{}={}", std::exchange(separator, '&'), name, escape_url_text(value));
  return target;
}

S3Client::Bucket& S3Client::get_bucket(const std::string& name) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<Bucket>& bucket = buckets_[name];
  if (bucket == nullptr) {
    const auto entry = config_.buckets.find(name);
    const BucketConfig& config = entry == config_.buckets.end() ? config_.default_bucket : entry->second;
    bucket.reset(new Bucket{config, {config.ca_file, config_.idle_timeout_us}});
  }
  return *bucket;
}

std::optional<absl::Time> S3Client::get_expiring_time(const Bucket& bucket, TimeUs arrival_us) {
  constexpr TimeUs kSignatureLifetimeUs = 900 * kSecond;
  const std::lock_guard lock(mutex_);
  if (!bucket.clock_origin) return std::nullopt;
  return *bucket.clock_origin + absl::Microseconds(std::min(arrival_us - kSignatureLifetimeUs, get_time_us()));
}

absl::StatusOr<HttpResponse> S3Client::attempt_request(const S3Request& request) {
  HANDOFF_ASSIGN_OR_RETURN(const Url object, parse_url(request.url));
  Bucket& bucket = get_bucket(object.authority);
  const auto exchange = [&]() -> absl::StatusOr<HttpResponse> {
    std::optional<absl::Time> expiring_time;
    if (request.deadline) expiring_time = get_expiring_time(bucket, request.deadline->arrival_us);
    for (bool has_moved = false, has_renewed = false;;) {
      const std::string region = (std::lock_guard(mutex_), std::string(bucket.region));
      HANDOFF_ASSIGN_OR_RETURN(const S3Credentials credentials, bucket.credential_source.get_credentials());
      HttpRequest message{request.method, {}, request.headers, request.body, request.on_body};
      HANDOFF_ASSIGN_OR_RETURN(message.url, make_s3_target(request, bucket.config.endpoint, region));
      if (!request.body.empty()) message.headers["content-md5"] = compute_content_md5(request.body);
      if (!credentials.access_key_id.empty())
        sign_s3_request(credentials, region, expiring_time.value_or(absl::Now()), &message);
      if (request.deadline) message.send_deadline_us = request.deadline->send_us;
      HANDOFF_ASSIGN_OR_RETURN(HttpResponse response, bucket.http_client.send_request(message));
      if (const std::optional<absl::Time> date = parse_http_date(response.get_header("date"))) {
        const std::lock_guard lock(mutex_);
        bucket.clock_origin = *date - absl::Microseconds(get_time_us());
      }
      if (response.is_success()) return response;
      // If an attempt may still be sent, this one was not late. So the server or its policy demands a newer signature.
      if (convert_http_status(response.status_code) == absl::StatusCode::kPermissionDenied &&
          std::exchange(expiring_time, std::nullopt))
        continue;
      const XmlElement error = parse_xml(response.body).value_or(XmlElement());
      std::string_view named_region = response.get_header("x-amz-bucket-region");
      if (named_region.empty()) named_region = error.get_text("Region");
      if (response.status_code <= 400 && is_host_label(named_region) && named_region != region &&
          !std::exchange(has_moved, true)) {
        const std::lock_guard lock(mutex_);
        bucket.region = named_region;
      } else if (!may_reject_credentials(response.status_code, error.get_text("Code")) ||
                 std::exchange(has_renewed, true) || !bucket.credential_source.invalidate_credentials(credentials)) {
        return describe_failure(response, error, credentials);
      }
    }
  };
  absl::StatusOr<HttpResponse> response = exchange();
  if (!response.ok()) return add_url(response.status(), request.url);
  return response;
}

absl::StatusOr<HttpResponse> S3Client::send_request(const S3Request& request) {
  return retry_while_unavailable(config_.retry_timeout_us, [&] { return attempt_request(request); });
}

absl::StatusOr<XmlElement> S3Client::request_xml(const S3Request& request) {
  return retry_while_unavailable(config_.retry_timeout_us, [&]() -> absl::StatusOr<XmlElement> {
    HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, attempt_request(request));
    std::optional<XmlElement> root = parse_xml(response.body);
    if (!root) return make_storage_error(absl::StatusCode::kUnavailable, request.url, "the response is not valid XML");
    if (root->name == "Error") return add_url(convert_s3_error(response.status_code, *root), request.url);
    // A batch of deletions reports its errors by key.
    for (const XmlElement& error : root->children) {
      if (error.name == "Error" && error.get_text("Code") != "NoSuchKey")
        return add_url(convert_s3_error(response.status_code, error), request.url);
    }
    return *std::move(root);
  });
}

}  // namespace handoff
