#include "storage/s3_listing.h"

#include <algorithm>
#include <charconv>

#include "storage/parallel_calls.h"
#include "storage/ranged_download.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

// XML cannot hold every key, so a listing is requested with escapes, in which a blank is a plus sign. A server that
// ignores the request does not echo it.
std::string decode_key(const XmlElement& listing, std::string_view text) {
  std::string key(text);
  if (listing.get_text("EncodingType") != "url") return key;
  std::ranges::replace(key, '+', ' ');
  return unescape_url_text(key);
}

ObjectInfo describe_contents(const XmlElement& contents) {
  ObjectInfo info;
  const std::string_view size_text = contents.get_text("Size");
  std::from_chars(size_text.data(), size_text.data() + size_text.size(), info.size_bytes);
  info.change_stamp = info.version = remove_quotes(contents.get_text("ETag"));
  if (absl::Time time;
      absl::ParseTime(absl::RFC3339_full, std::string(contents.get_text("LastModified")), &time, nullptr))
    info.modified_at_ns = absl::ToUnixNanos(time);
  return info;
}

}  // namespace

absl::StatusOr<S3Page> request_page(S3Client& client, std::string_view prefix_url,
                                    std::map<std::string, std::string> query) {
  HANDOFF_ASSIGN_OR_RETURN(const Url prefix, parse_url(prefix_url));
  query.insert({{"encoding-type", "url"}, {"list-type", "2"}, {"prefix", prefix.path}});
  HANDOFF_ASSIGN_OR_RETURN(const XmlElement listing,
                           client.request_xml({.url = std::string(prefix_url), .is_for_bucket = true, .query = query}));
  S3Page page;
  const bool is_truncated = listing.get_text("IsTruncated") == "true";
  if (is_truncated) page.continuation_token = listing.get_text("NextContinuationToken");
  if (listing.name != "ListBucketResult" || (is_truncated && page.continuation_token.empty())) {
    return make_storage_error(absl::StatusCode::kPermissionDenied, prefix_url,
                              "the endpoint has not answered as S3 does to ListObjectsV2");
  }
  for (const XmlElement& element : listing.children) {
    if (element.name != "Contents" && element.name != "CommonPrefixes") continue;
    ObjectInfo info = describe_contents(element);
    info.name = decode_key(listing, element.get_text(element.name == "Contents" ? "Key" : "Prefix"));
    info.is_directory = info.name.ends_with('/');
    if (info.name.starts_with(prefix.path)) page.entries.push_back(std::move(info));
  }
  return page;
}

absl::StatusOr<std::vector<ListedUpload>> list_uploads(S3Client& client, std::string_view url) {
  std::vector<ListedUpload> uploads;
  HANDOFF_ASSIGN_OR_RETURN(const Url prefix, parse_url(url));
  S3Request request{
      .url = std::string(url), .is_for_bucket = true, .query = {{"prefix", prefix.path}, {"uploads", ""}}};
  // Only where it is needed, because SeaweedFS confirms this parameter without escaping the keys.
  if (!is_xml_text(prefix.path)) request.query["encoding-type"] = "url";
  for (bool is_truncated = true; is_truncated;) {
    HANDOFF_ASSIGN_OR_RETURN(const XmlElement listing, client.request_xml(request));
    for (const XmlElement& upload : listing.children) {
      const std::string key = decode_key(listing, upload.get_text("Key"));
      if (key.empty() || (url.ends_with('/') ? !key.starts_with(prefix.path) : key != prefix.path)) continue;
      uploads.push_back({fmt::format("s3://{}/{}", prefix.authority, key), std::string(upload.get_text("UploadId"))});
    }
    is_truncated = listing.get_text("IsTruncated") == "true";
    request.query["key-marker"] = decode_key(listing, listing.get_text("NextKeyMarker"));
    request.query["upload-id-marker"] = listing.get_text("NextUploadIdMarker");
  }
  return uploads;
}

absl::Status abort_uploads(S3Client& client, std::span<const ListedUpload> uploads) {
  return run_until_error(uploads.size(), kSmallRequestConcurrency, [&](size_t index) {
    return abort_upload(client, uploads[index].url, uploads[index].upload_id);
  });
}

absl::Status abort_listed_uploads(S3Client& client, std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ListedUpload> uploads, list_uploads(client, url));
  return abort_uploads(client, uploads);
}

}  // namespace handoff
