// Multipart uploads, whose object appears only at their completion and never after their abort.
#pragma once

#include "storage/s3_client.h"
#include "storage/storage.h"
#include "storage/upload_reader.h"

namespace handoff {

// Returns the smallest multiple of kPartBytes that divides `size_bytes` into at most the 10,000 parts that S3 allows.
uint64_t choose_part_bytes(uint64_t size_bytes);

// Does HEAD, and after a failure a GET, because only that has the cause in its body.
absl::StatusOr<HttpResponse> request_headers(S3Client& client, std::string_view url);

// An upload that has ended already is not an error.
absl::Status abort_upload(S3Client& client, std::string_view url, std::string_view upload_id);

// Copies `source_url` within the server. Returns kFailedPrecondition if it is no longer `source`, and kAborted if
// `target_url` exists.
absl::Status copy_object(S3Client& client, std::string_view source_url, const ObjectInfo& source,
                         std::string_view target_url);

// Not thread-safe.
class S3Upload {
 public:
  // `headers` become the metadata of the object. `client` must outlive the result.
  static absl::StatusOr<S3Upload> start(S3Client& client, std::string_view url, HttpHeaders headers = {});

  const std::string& get_id() const { return id_; }
  const std::string& get_token() const { return token_; }

  absl::Status upload_parts(UploadReader& reader);
  absl::Status copy_parts(std::string_view source_url, uint64_t size_bytes);

  // Returns the new object. It is kAborted if the upload was aborted, or the key has another object already.
  absl::StatusOr<ObjectInfo> complete_upload(const HttpHeaders& headers = {});

 private:
  S3Upload(S3Client& client, std::string_view url) : client_(&client), url_(url) {}

  S3Request make_part_request(uint64_t index) const;

  S3Client* client_;
  std::string url_;
  std::string id_;
  std::string token_;  // In the object's metadata.
  std::vector<std::string> part_etags_;
};

// Returns S3Upload::get_token of the upload that created the object at `url`. Empty if another program created it.
absl::StatusOr<std::string> read_upload_token(S3Client& client, std::string_view url);

}  // namespace handoff
