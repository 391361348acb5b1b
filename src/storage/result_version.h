// The versions and checksums of exported results.
#pragma once

#include <optional>

#include "storage/storage.h"

namespace handoff {

struct ResultPath {
  std::string path;  // TASK/OUTPUT.
  bool is_directory = false;
};

struct ResultVersion {
  std::string version;  // As in ExportReceipt::Result.
  int64_t modified_at_ns = 0;
};

ResultVersion describe_file_result(const ObjectInfo& file);
// `entries` are sorted, and the first `prefix_length` bytes of each name lead to the directory.
ResultVersion describe_directory_result(std::span<const ObjectInfo> entries, size_t prefix_length);

// Returns the entries below `directory`, which ends with a slash, from a sorted listing.
std::span<const ObjectInfo> select_directory(std::span<const ObjectInfo> entries, std::string_view directory);

// These implement the methods of ResultLocation. `results_url` ends with a slash.
absl::StatusOr<std::vector<std::optional<ResultVersion>>> read_stored_versions(Storage& storage,
                                                                               const std::string& results_url,
                                                                               std::span<const ResultPath> results);
absl::StatusOr<FileDigest> hash_stored_result(Storage& storage, const std::string& results_url,
                                              const ResultPath& result);

}  // namespace handoff
