#include "storage/s3_upload.h"

#include "base/random.h"
#include "storage/deadline_scope.h"
#include "storage/parallel_calls.h"
#include "storage/part_pipeline.h"
#include "storage/ranged_download.h"
#include "storage/s3_metadata.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr uint64_t kMaxPartCount = 10'000;
// A copy of this size ends well within the idle timeout.
constexpr uint64_t kCopyPartBytes = 64 << 20;
constexpr char kTokenHeader[] = "x-amz-meta-handoff-upload";

// Another process has aborted an upload that is not found.
absl::Status convert_upload_error(const absl::Status& status) {
  return absl::IsNotFound(status) ? replace_code(status, absl::StatusCode::kAborted) : status;
}

absl::Status check_version(S3Client& client, std::string_view url, std::string_view version) {
  HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, request_headers(client, url));
  return remove_quotes(response.get_header("etag")) == version ? absl::OkStatus()
                                                               : describe_changed_version(url, version);
}

}  // namespace

uint64_t choose_part_bytes(uint64_t size_bytes) {
  return count_parts(size_bytes, kMaxPartCount * kPartBytes) * kPartBytes;
}

absl::StatusOr<HttpResponse> request_headers(S3Client& client, std::string_view url) {
  absl::StatusOr<HttpResponse> response = client.send_request({.method = "HEAD", .url = std::string(url)});
  if (!absl::IsNotFound(response.status()) && !absl::IsPermissionDenied(response.status())) return response;
  auto get_response = client.send_request({.url = std::string(url), .headers = {{"range", "bytes=0-0"}}});
  return absl::IsOutOfRange(get_response.status()) ? response : get_response;
}

absl::Status abort_upload(S3Client& client, std::string_view url, std::string_view upload_id) {
  const absl::Status status =
      client
          .send_request({.method = "DELETE", .url = std::string(url), .query = {{"uploadId", std::string(upload_id)}}})
          .status();
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

// CopyObject would take one request, but few servers can make it depend on the absence of its target.
absl::Status copy_object(S3Client& client, std::string_view source_url, const ObjectInfo& source,
                         std::string_view target_url) {
  HANDOFF_ASSIGN_OR_RETURN(HttpResponse description, request_headers(client, source_url));
  // A link and an executable bit exist only in the metadata.
  std::erase_if(description.headers, [](const auto& header) {
    return header.first != kExecutableHeader && header.first != kLinkHeader && header.first != kNotMarkerHeader;
  });
  HANDOFF_ASSIGN_OR_RETURN(S3Upload upload, S3Upload::start(client, target_url, std::move(description.headers)));
  UploadReader no_bytes(target_url, -1, {0, hash_bytes("")});
  absl::Status status =
      source.size_bytes == 0 ? upload.upload_parts(no_bytes) : upload.copy_parts(source_url, source.size_bytes);
  // SeaweedFS fails x-amz-copy-source-if-match for every object that was uploaded in parts.
  if (status.ok()) status = check_version(client, source_url, source.version);
  if (status.ok()) status = upload.complete_upload({{"if-none-match", "*"}}).status();
  const DeadlineScope cleanup(kCleanupTimeoutUs);
  if (!status.ok()) abort_upload(client, target_url, upload.get_id()).IgnoreError();
  return status;
}

absl::StatusOr<S3Upload> S3Upload::start(S3Client& client, std::string_view url, HttpHeaders headers) {
  S3Upload upload(client, url);
  headers[kTokenHeader] = upload.token_ = generate_random_hex(16);
  HANDOFF_ASSIGN_OR_RETURN(
      const XmlElement result,
      client.request_xml(
          {.method = "POST", .url = upload.url_, .query = {{"uploads", ""}}, .headers = std::move(headers)}));
  upload.id_ = result.get_text("UploadId");
  if (upload.id_.empty())
    return make_storage_error(absl::StatusCode::kUnavailable, url, "the response has no UploadId");
  return upload;
}

S3Request S3Upload::make_part_request(uint64_t index) const {
  return {.method = "PUT", .url = url_, .query = {{"partNumber", std::to_string(index + 1)}, {"uploadId", id_}}};
}

absl::Status S3Upload::upload_parts(UploadReader& reader) {
  const uint64_t size_bytes = reader.get_remaining_bytes();
  const uint64_t part_bytes = choose_part_bytes(size_bytes);
  part_etags_.resize(count_parts(size_bytes, part_bytes));
  const auto read_part = [&](uint64_t, std::span<char> buffer) { return reader.read_block(buffer).status(); };
  const auto send_part = [&](uint64_t index, std::span<char> buffer) {
    S3Request request = make_part_request(index);
    request.body = {buffer.data(), buffer.size()};
    HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, client_->send_request(request));
    part_etags_[index] = response.get_header("etag");
    return absl::OkStatus();
  };
  return convert_upload_error(run_part_pipeline(size_bytes, part_bytes, {.prepare = read_part, .transfer = send_part}));
}

absl::Status S3Upload::copy_parts(std::string_view source_url, uint64_t size_bytes) {
  HANDOFF_ASSIGN_OR_RETURN(const Url object, parse_url(source_url));
  const uint64_t part_bytes = std::max(kCopyPartBytes, choose_part_bytes(size_bytes));
  part_etags_.resize(count_parts(size_bytes, part_bytes));
  return run_until_error(part_etags_.size(), kMaxConcurrentPartCount, [&](size_t index) {
    S3Request request = make_part_request(index);
    request.headers["x-amz-copy-source"] = fmt::format("/{}/{}", object.authority, escape_url_text(object.path, "/"));
    // S3 accepts a range only of a source with more than 5 MB.
    if (part_etags_.size() > 1) {
      request.headers["x-amz-copy-source-range"] =
          fmt::format("bytes={}-{}", index * part_bytes, std::min((index + 1) * part_bytes, size_bytes) - 1);
    }
    HANDOFF_ASSIGN_OR_RETURN(const XmlElement result, client_->request_xml(request));
    part_etags_[index] = result.get_text("ETag");
    return absl::OkStatus();
  });
}

absl::StatusOr<ObjectInfo> S3Upload::complete_upload(const HttpHeaders& headers) {
  std::string body = "<CompleteMultipartUpload>";
  for (size_t index = 0; index < part_etags_.size(); ++index) {
    body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1,
                        escape_xml_text(part_etags_[index]));
  }
  body += "</CompleteMultipartUpload>";
  const absl::Status status =
      client_
          ->request_xml({.method = "POST", .url = url_, .query = {{"uploadId", id_}}, .headers = headers, .body = body})
          .status();
  // A completion that is repeated after a lost reply may find no upload, or its own object, so the key decides.
  if (!absl::IsNotFound(status) && !absl::IsFailedPrecondition(status)) HANDOFF_RETURN_IF_ERROR(status);
  const absl::StatusOr<HttpResponse> response = request_headers(*client_, url_);
  if (!response.ok()) return convert_upload_error(response.status());
  if (response->get_header(kTokenHeader) == token_) return describe_response(url_, *response);
  return make_storage_error(absl::StatusCode::kAborted, url_, "the upload was aborted or its object was replaced");
}

absl::StatusOr<std::string> read_upload_token(S3Client& client, std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, request_headers(client, url));
  return std::string(response.get_header(kTokenHeader));
}

}  // namespace handoff
