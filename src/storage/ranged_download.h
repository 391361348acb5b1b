// The GET requests that S3 and HTTP share.
#pragma once

#include <absl/time/time.h>

#include "storage/http_message.h"
#include "storage/storage.h"

namespace handoff {

// Makes one attempt at a GET of the object with further `headers`. The error for a status code is as in storage.h, and
// kOutOfRange for 416.
using GetFunction = std::function<absl::Status(const HttpHeaders& headers, const BodyHandler& on_body)>;

// Returns the code of storage.h for an HTTP status that is no success.
absl::StatusCode convert_http_status(int status_code);

// Reads the headers of a successful GET or HEAD. It is an error if its status is neither 200 nor 206, or if they lack
// the size, or both ETag and Last-Modified.
absl::StatusOr<ObjectInfo> describe_response(std::string_view url, const HttpResponse& response);

std::string remove_quotes(std::string_view etag);
std::optional<absl::Time> parse_http_date(std::string_view text);

// Implements Storage::download_object with concurrent range requests, or with one request if the server ignores ranges.
// A request that fails continues at its offset, for `retry_timeout_us`, or for as long as the download has run if that
// is longer, up to five minutes.
absl::StatusOr<ObjectInfo> download_in_ranges(std::string_view url, const DownloadOptions& options,
                                              TimeUs retry_timeout_us, const GetFunction& send_get, ByteSink sink);

}  // namespace handoff
