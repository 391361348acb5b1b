// AWS Signature Version 4 for S3.
#pragma once

#include <absl/time/time.h>

#include "storage/http_message.h"
#include "storage/storage_config.h"

namespace handoff {

// Adds the Authorization header, which covers all others. The target of `request` must be in canonical form: escaped,
// with a sorted query in which every name has an equals sign. The body is signed only if the header
// x-amz-content-sha256 has its hash.
void sign_s3_request(const S3Credentials& credentials, std::string_view region, absl::Time time, HttpRequest* request);

// Returns the value of the Content-MD5 header, with which the server verifies `body`.
std::string compute_content_md5(std::string_view body);

}  // namespace handoff
