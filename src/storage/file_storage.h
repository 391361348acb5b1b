// The backend for file:// URLs, which may lie on a network file system.
#pragma once

#include <filesystem>

#include "base/file.h"
#include "storage/storage.h"

namespace handoff {

class FileStorage final : public Storage {
 public:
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
};

// Gives an error of a system call one of the codes of storage.h, and prefixes it with `url`. Keeps any other `status`.
absl::Status convert_file_error(const absl::Status& status, std::string_view url);

// Likewise for a write, for which a directory that is missing or is a file is a refusal.
absl::Status convert_write_error(const absl::Status& status, std::string_view url);

// Fails unless `path`, through symbolic links, is a regular file that this process may read.
absl::Status check_readable_file(const std::string& path);

// Creates `directory` with `mode` and its missing ancestors with the permissions of the umask, and syncs the new
// entries.
absl::Status make_synced_directories(const std::filesystem::path& directory, mode_t mode = kUserDirectoryMode);

// Writes the bytes of an upload to `target_descriptor`, without a sync.
absl::Status copy_verified_file(std::string_view url, int descriptor, const FileDigest& expected_digest,
                                int target_descriptor);

}  // namespace handoff
