#pragma once

#include "storage/s3_client.h"
#include "storage/storage.h"

namespace handoff {

struct S3Page {
  std::vector<ObjectInfo> entries;  // Each name is a whole key.
  std::string continuation_token;   // Empty on the last page.
};

// Sends one ListObjectsV2 request for the keys that start with the key of `prefix_url`. `query` has further parameters.
absl::StatusOr<S3Page> request_page(S3Client& client, std::string_view prefix_url,
                                    std::map<std::string, std::string> query);

struct ListedUpload {
  std::string url;
  std::string upload_id;
};

// Returns the incomplete uploads of the key of `url`, or of all keys below it if it ends with a slash. MinIO finds none
// of the latter.
absl::StatusOr<std::vector<ListedUpload>> list_uploads(S3Client& client, std::string_view url);
absl::Status abort_uploads(S3Client& client, std::span<const ListedUpload> uploads);
// Aborts what list_uploads returns.
absl::Status abort_listed_uploads(S3Client& client, std::string_view url);

}  // namespace handoff
