// The URLs of files and objects outside the cluster.
//
// In s3://BUCKET/KEY and file:///PATH, every byte after the authority is literal, as in AWS's command line: `%`, `+`,
// `?` and blanks are part of the name. An http:// or https:// URL has percent escapes and may have a query. A URL that
// ends with a slash names a directory, which in S3 is a key prefix.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace handoff {

enum class UrlScheme { kFile, kS3, kHttp, kHttps };

struct Url {
  UrlScheme scheme = UrlScheme::kFile;
  std::string authority;  // The bucket, or HOST[:PORT]. Empty for kFile.
  // For kS3 the key, which has no leading slash. For kFile the absolute path. Otherwise the request target with its
  // query, in which every byte that HTTP forbids is escaped.
  std::string path;

  bool operator==(const Url&) const = default;
  bool is_http() const { return scheme == UrlScheme::kHttp || scheme == UrlScheme::kHttps; }
};

// Whether `text` starts with SCHEME://, whether or not parse_url supports that scheme.
bool is_url(std::string_view text);

// Returns kInvalidArgument for an unknown scheme, a malformed authority, a password in the URL, and a key that S3
// cannot hold.
absl::StatusOr<Url> parse_url(std::string_view text);

// Whether `text` is a URL with `scheme`, in any letter case.
bool has_scheme(std::string_view text, UrlScheme scheme);
bool is_http_url(std::string_view text);

// Returns the URL `text` with its scheme in lowercase and without trailing slashes. It names the same location.
std::string normalize_url(std::string_view text);

// Returns a form of the s3:// URL `text` that is equal for all spellings which some server stores as one key: MinIO and
// SeaweedFS ignore repeated slashes. Only for comparisons.
std::string fold_s3_url(std::string_view text);

// Returns `directory_url` and the literal `relative_path` with exactly one slash between them.
std::string join_url(std::string_view directory_url, std::string_view relative_path);

// Returns the file:// URL of an absolute path, and any other `location` unchanged.
std::string convert_to_url(std::string_view location);

// Returns `url` for a message. The query and the user of an HTTP URL are left out, because they may be credentials.
std::string describe_url(std::string_view url);

// Percent-encodes all bytes except letters, digits, "-._~" and those in `kept_characters`.
std::string escape_url_text(std::string_view text, std::string_view kept_characters = "");
// Decodes percent escapes. A malformed one stays as it is.
std::string unescape_url_text(std::string_view text);

}  // namespace handoff
