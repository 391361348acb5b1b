#include "storage/s3_storage.h"

#include <deque>

#include "storage/deadline_scope.h"
#include "storage/parallel_calls.h"
#include "storage/part_pipeline.h"
#include "storage/ranged_download.h"
#include "storage/s3_listing.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr size_t kMaxDeletedKeyCount = 1000;
constexpr size_t kConcurrentDeletionCount = 8;
// KEY.uploading exists during a multipart upload to KEY, because MinIO cannot list the uploads below a directory.
constexpr std::string_view kUploadMarkerSuffix = ".uploading";

// A request for an empty key would go to the bucket.
absl::Status check_object_url(std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(const Url object, parse_url(url));
  if (!object.path.empty()) return absl::OkStatus();
  return make_storage_error(absl::StatusCode::kInvalidArgument, url, "it names a bucket instead of an object");
}

// `keys` are in the bucket of `url`, which is that of the first one.
absl::Status remove_keys(S3Client& client, const std::string& url, std::span<const std::string> keys,
                         std::optional<RequestDeadline> deadline) {
  if (keys.size() == 1) {
    const absl::Status status = client.send_request({.method = "DELETE", .url = url, .deadline = deadline}).status();
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  }
  std::string body = "<Delete><Quiet>true</Quiet>";
  for (const std::string& key : keys) body += fmt::format("<Object><Key>{}</Key></Object>", escape_xml_text(key));
  body += "</Delete>";
  return client
      .request_xml({.method = "POST",
                    .url = url,
                    .is_for_bucket = true,
                    .query = {{"delete", ""}},
                    .body = body,
                    .deadline = deadline})
      .status();
}

}  // namespace

absl::Status remove_s3_objects(S3Client& client, std::span<const std::string> urls,
                               std::optional<RequestDeadline> deadline) {
  struct Batch {
    std::string first_url;
    std::string bucket;
    std::vector<std::string> keys;
  };
  std::deque<Batch> batches;
  for (const std::string& url : urls) {
    HANDOFF_RETURN_IF_ERROR(check_object_url(url));
    HANDOFF_ASSIGN_OR_RETURN(Url object, parse_url(url));
    if (!is_xml_text(object.path)) {
      batches.push_front({url, /*bucket=*/"", {std::move(object.path)}});
      continue;
    }
    if (batches.empty() || batches.back().bucket != object.authority ||
        batches.back().keys.size() == kMaxDeletedKeyCount)
      batches.push_back({url, object.authority});
    batches.back().keys.push_back(std::move(object.path));
  }
  return run_until_error(batches.size(), kConcurrentDeletionCount, [&](size_t index) {
    return remove_keys(client, batches[index].first_url, batches[index].keys, deadline);
  });
}

absl::StatusOr<ObjectInfo> S3Storage::stat_object(std::string_view url) {
  HANDOFF_RETURN_IF_ERROR(check_object_url(url));
  HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, request_headers(client_, url));
  // SeaweedFS answers for a directory, without an ETag or, in a versioned bucket, with an empty one.
  if (remove_quotes(response.get_header("etag")).empty())
    return make_storage_error(absl::StatusCode::kNotFound, url, "it is not an object; end a directory with a slash");
  return describe_response(url, response);
}

absl::StatusOr<std::vector<ObjectInfo>> S3Storage::list_objects(std::string_view prefix_url,
                                                                const ListOptions& options) {
  HANDOFF_ASSIGN_OR_RETURN(const Url prefix, parse_url(prefix_url));
  const size_t name_index = prefix.path.rfind('/') + 1;
  std::map<std::string, std::string> query;
  if (!options.is_recursive) query.emplace("delimiter", "/");
  std::vector<ObjectInfo> entries;
  do {
    HANDOFF_ASSIGN_OR_RETURN(S3Page page, request_page(client_, prefix_url, query));
    for (ObjectInfo& entry : page.entries) {
      if (!entry.name.erase(0, name_index).empty()) entries.push_back(std::move(entry));
    }
    if (entries.size() > options.max_count) return describe_long_listing(prefix_url, options.max_count);
    query["continuation-token"] = page.continuation_token;
  } while (!query["continuation-token"].empty());
  std::ranges::sort(entries, {}, &ObjectInfo::name);
  // Consoles create a key for each directory, also for one that is not empty.
  std::vector<ObjectInfo> leaves;
  for (ObjectInfo& entry : entries) {
    if (!leaves.empty() && leaves.back().is_directory && entry.name.starts_with(leaves.back().name)) leaves.pop_back();
    leaves.push_back(std::move(entry));
  }
  return leaves;
}

absl::StatusOr<ObjectInfo> S3Storage::download_object(std::string_view url, const DownloadOptions& options,
                                                      ByteSink sink) {
  HANDOFF_RETURN_IF_ERROR(check_object_url(url));
  const auto send_get = [&](const HttpHeaders& headers, const BodyHandler& on_body) {
    return client_.attempt_request({.url = std::string(url), .headers = headers, .on_body = on_body}).status();
  };
  return download_in_ranges(url, options, client_.get_retry_timeout(), send_get, sink);
}

absl::Status S3Storage::upload_file(std::string_view url, int descriptor, const FileDigest& expected_digest) {
  UploadReader reader(url, descriptor, expected_digest);
  if (expected_digest.size_bytes <= kPartBytes) {
    std::vector<char> buffer(expected_digest.size_bytes);
    HANDOFF_ASSIGN_OR_RETURN(const std::string_view contents, reader.read_block(buffer));
    return write_object(url, contents);
  }
  HANDOFF_RETURN_IF_ERROR(check_object_url(url));
  const std::string marker_url = fmt::format("{}{}", url, kUploadMarkerSuffix);
  HANDOFF_RETURN_IF_ERROR(write_object(marker_url, ""));
  HANDOFF_ASSIGN_OR_RETURN(S3Upload upload, S3Upload::start(client_, url));
  absl::Status status = upload.upload_parts(reader);
  if (status.ok()) status = upload.complete_upload().status();
  const DeadlineScope cleanup(kCleanupTimeoutUs);
  if (!status.ok()) abort_upload(client_, url, upload.get_id()).IgnoreError();
  // An earlier upload to this key may have been interrupted, and without the marker nobody would find it.
  if (abort_listed_uploads(client_, url).ok()) remove_objects({&marker_url, 1}).IgnoreError();
  return absl::IsAborted(status) ? replace_code(status, absl::StatusCode::kUnavailable) : status;
}

absl::Status S3Storage::write_object(std::string_view url, std::string_view contents) {
  HANDOFF_RETURN_IF_ERROR(check_object_url(url));
  return client_.send_request({.method = "PUT", .url = std::string(url), .body = contents}).status();
}

absl::Status S3Storage::create_object(std::string_view url, std::string_view contents) {
  HANDOFF_RETURN_IF_ERROR(check_object_url(url));
  const absl::Status status =
      client_
          .send_request(
              {.method = "PUT", .url = std::string(url), .headers = {{"if-none-match", "*"}}, .body = contents})
          .status();
  return absl::IsFailedPrecondition(status) ? check_own_contents(url, contents) : status;
}

absl::Status S3Storage::remove_objects(std::span<const std::string> urls) { return remove_s3_objects(client_, urls); }

absl::Status S3Storage::remove_upload(std::string_view url) {
  HANDOFF_RETURN_IF_ERROR(check_object_url(url));
  HANDOFF_RETURN_IF_ERROR(abort_listed_uploads(client_, url));
  return remove_objects(std::array{std::string(url), fmt::format("{}{}", url, kUploadMarkerSuffix)});
}

absl::Status S3Storage::remove_directory(std::string_view directory_url) {
  const std::string prefix_url = join_url(directory_url, "");
  HANDOFF_RETURN_IF_ERROR(check_object_url(prefix_url));
  HANDOFF_ASSIGN_OR_RETURN(const Url prefix, parse_url(prefix_url));
  HANDOFF_RETURN_IF_ERROR(abort_listed_uploads(client_, prefix_url));
  std::map<std::string, std::string> query;
  do {
    HANDOFF_ASSIGN_OR_RETURN(const S3Page page, request_page(client_, prefix_url, query));
    std::vector<std::string> urls;
    for (const ObjectInfo& entry : page.entries) {
      urls.push_back(fmt::format("s3://{}/{}", prefix.authority, entry.name));
      if (!entry.name.ends_with(kUploadMarkerSuffix)) continue;
      // The upload may have been completed since the listing.
      urls.push_back(urls.back().substr(0, urls.back().size() - kUploadMarkerSuffix.size()));
      HANDOFF_RETURN_IF_ERROR(abort_listed_uploads(client_, urls.back()));
    }
    HANDOFF_RETURN_IF_ERROR(remove_objects(urls));
    query["continuation-token"] = page.continuation_token;
  } while (!query["continuation-token"].empty());
  return absl::OkStatus();
}

}  // namespace handoff
