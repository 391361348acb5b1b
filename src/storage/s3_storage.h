// The backend for s3:// URLs.
#pragma once

#include "storage/s3_client.h"
#include "storage/storage.h"

namespace handoff {

// Implements Storage::remove_objects.
absl::Status remove_s3_objects(S3Client& client, std::span<const std::string> urls,
                               std::optional<RequestDeadline> deadline = std::nullopt);

class S3Storage final : public Storage {
 public:
  explicit S3Storage(StorageConfig config) : client_(std::move(config)) {}

  absl::StatusOr<ObjectInfo> stat_object(std::string_view url) override;
  absl::StatusOr<std::vector<ObjectInfo>> list_objects(std::string_view prefix_url,
                                                       const ListOptions& options) override;
  absl::StatusOr<ObjectInfo> download_object(std::string_view url, const DownloadOptions& options,
                                             ByteSink sink) override;
  absl::Status upload_file(std::string_view url, int descriptor, const FileDigest& expected_digest) override;
  absl::Status write_object(std::string_view url, std::string_view contents) override;
  absl::Status create_object(std::string_view url, std::string_view contents) override;
  absl::Status remove_objects(std::span<const std::string> urls) override;
  absl::Status remove_upload(std::string_view url) override;
  absl::Status remove_directory(std::string_view directory_url) override;
  S3Client* get_s3_client() override { return &client_; }

 private:
  S3Client client_;
};

}  // namespace handoff
