// The backend for http:// and https:// URLs, which can only be read.
#pragma once

#include "storage/http_client.h"
#include "storage/storage.h"
#include "storage/storage_errors.h"

namespace handoff {

class HttpStorage final : public Storage {
 public:
  explicit HttpStorage(const StorageConfig& config)
      : retry_timeout_us_(config.retry_timeout_us), client_("", config.idle_timeout_us) {}

  absl::StatusOr<ObjectInfo> stat_object(std::string_view url) override;
  absl::StatusOr<ObjectInfo> download_object(std::string_view url, const DownloadOptions& options,
                                             ByteSink sink) override;

  absl::StatusOr<std::vector<ObjectInfo>> list_objects(std::string_view url, const ListOptions&) override {
    return make_storage_error(absl::StatusCode::kInvalidArgument, url, "HTTP cannot list a directory");
  }
  absl::Status upload_file(std::string_view url, int, const FileDigest&) override { return refuse_write(url); }
  absl::Status write_object(std::string_view url, std::string_view) override { return refuse_write(url); }
  absl::Status create_object(std::string_view url, std::string_view) override { return refuse_write(url); }
  absl::Status remove_upload(std::string_view url) override { return refuse_write(url); }
  absl::Status remove_directory(std::string_view url) override { return refuse_write(url); }
  absl::Status remove_objects(std::span<const std::string> urls) override {
    return urls.empty() ? absl::OkStatus() : refuse_write(urls.front());
  }

 private:
  static absl::Status refuse_write(std::string_view url) {
    return make_storage_error(absl::StatusCode::kInvalidArgument, url, "only s3:// and file:// URLs can be written");
  }

  // Like a GetFunction, but starts at `*target`, follows redirects, and sets it to the URL of each request.
  absl::Status send_get(std::string_view url, const HttpHeaders& headers, const BodyHandler& on_body, Url* target);

  const TimeUs retry_timeout_us_;
  HttpClient client_;
};

}  // namespace handoff
