#include "storage/storage.h"

#include <map>

#include "base/file.h"
#include "storage/file_storage.h"
#include "storage/http_storage.h"
#include "storage/s3_storage.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

// Passes each call to the backend of its URL's scheme.
class StorageRouter final : public Storage {
 public:
  explicit StorageRouter(StorageConfig config) : http_(config), s3_(std::move(config)) {}

  absl::StatusOr<ObjectInfo> stat_object(std::string_view url) override {
    return call_backend(&Storage::stat_object, url);
  }
  absl::StatusOr<std::vector<ObjectInfo>> list_objects(std::string_view url, const ListOptions& options) override {
    return call_backend(&Storage::list_objects, url, options);
  }
  absl::StatusOr<ObjectInfo> download_object(std::string_view url, const DownloadOptions& options,
                                             ByteSink sink) override {
    return call_backend(&Storage::download_object, url, options, sink);
  }
  absl::Status upload_file(std::string_view url, int descriptor, const FileDigest& expected_digest) override {
    return call_backend(&Storage::upload_file, url, descriptor, expected_digest);
  }
  absl::Status write_object(std::string_view url, std::string_view contents) override {
    return call_backend(&Storage::write_object, url, contents);
  }
  absl::Status create_object(std::string_view url, std::string_view contents) override {
    return call_backend(&Storage::create_object, url, contents);
  }
  absl::Status remove_upload(std::string_view url) override { return call_backend(&Storage::remove_upload, url); }
  absl::Status remove_directory(std::string_view url) override { return call_backend(&Storage::remove_directory, url); }

  absl::Status remove_objects(std::span<const std::string> urls) override {
    std::map<Storage*, std::vector<std::string>> urls_by_backend;
    for (const std::string& url : urls) {
      HANDOFF_ASSIGN_OR_RETURN(Storage* const backend, find_backend(url));
      urls_by_backend[backend].push_back(url);
    }
    for (const auto& [backend, backend_urls] : urls_by_backend)
      HANDOFF_RETURN_IF_ERROR(backend->remove_objects(backend_urls));
    return absl::OkStatus();
  }

  S3Client* get_s3_client() override { return s3_.get_s3_client(); }

 private:
  absl::StatusOr<Storage*> find_backend(std::string_view text) {
    HANDOFF_ASSIGN_OR_RETURN(const Url url, parse_url(text));
    if (url.scheme == UrlScheme::kFile) return &files_;
    if (url.scheme == UrlScheme::kS3) return &s3_;
    return &http_;
  }

  template <typename Result, typename... Parameters, typename... Arguments>
  Result call_backend(Result (Storage::*method)(std::string_view, Parameters...), std::string_view url,
                      const Arguments&... arguments) {
    HANDOFF_ASSIGN_OR_RETURN(Storage* const backend, find_backend(url));
    return (backend->*method)(url, arguments...);
  }

  FileStorage files_;
  HttpStorage http_;
  S3Storage s3_;
};

}  // namespace

absl::StatusOr<std::string> Storage::read_object(std::string_view url) {
  std::string contents;
  HANDOFF_RETURN_IF_ERROR(download_object(url, {}, [&](std::string_view bytes) {
                            contents += bytes;
                            return absl::OkStatus();
                          }).status());
  return contents;
}

absl::StatusOr<FileDigest> Storage::download_file(std::string_view url, const DownloadOptions& options,
                                                  int descriptor) {
  Hasher hasher;
  HANDOFF_ASSIGN_OR_RETURN(const ObjectInfo info, download_object(url, options, [&](std::string_view bytes) {
                             hasher.add_bytes(bytes);
                             return write_all(descriptor, bytes);
                           }));
  return FileDigest{info.size_bytes, hasher.get_checksum()};
}

absl::Status Storage::check_own_contents(std::string_view url, std::string_view contents) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string existing_contents, read_object(url));
  if (existing_contents == contents) return absl::OkStatus();
  return make_storage_error(absl::StatusCode::kAlreadyExists, url, "it exists");
}

std::shared_ptr<Storage> make_storage(StorageConfig config) {
  return std::make_shared<StorageRouter>(std::move(config));
}

}  // namespace handoff
