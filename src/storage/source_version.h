// The versions of imported and external inputs. Errors and cancellation are as in storage.h.
#pragma once

#include <filesystem>

#include "protocol/common.pb.h"
#include "storage/progress_timeout.h"
#include "storage/storage.h"

namespace handoff {

inline constexpr TimeUs kMountTimeoutUs = 10 * kSecond;
// A directory with more entries is kOutOfRange.
inline constexpr size_t kMaxSourceEntryCount = 1'000'000;

// `location` is an absolute path or a URL, and stays as it is in the result. An S3 URL is a directory if it ends with a
// slash, and kNotFound if it then has no key. The version of a directory covers the names and versions of all files
// below it, through symbolic links and except in .handoff, and its size is their sum. A mount that does not answer for
// `mount_timeout_us` is kUnavailable, and keeps one thread blocked.
absl::StatusOr<pb::VersionedSource> read_source_version(Storage& storage, std::string_view location,
                                                        TimeUs mount_timeout_us = kMountTimeoutUs);

// A task reads an external input in place, and may need only a part of it. An import copies all of its source, so every
// file:// entry must be a readable file or directory, or a link to one.
enum class SourceUse { kExternal, kImport };

// Like read_source_version, but without a timeout. For a path it uses only the calling thread, and calls `on_progress`
// after each stat in a directory.
absl::StatusOr<pb::VersionedSource> read_source_state(Storage& storage, std::string_view location,
                                                      const ProgressCallback& on_progress = {},
                                                      SourceUse use = SourceUse::kExternal);

// Calls read_source_version for many locations concurrently. After the first kUnavailable, the locations that are left
// get that error.
std::vector<absl::StatusOr<pb::VersionedSource>> read_source_versions(Storage& storage,
                                                                      std::span<const std::string> locations,
                                                                      TimeUs mount_timeout_us = kMountTimeoutUs);

// Returns the version of `source`, with its size if that version is the strong ETag of an HTTP URL. An ETag is unique
// only within one resource, and a redirect may lead to another.
std::string format_external_version(const pb::VersionedSource& source);

// Returns kFailedPrecondition if `source` has another version now, and kNotFound if it is gone.
absl::Status check_source_version(Storage& storage, const pb::VersionedSource& source,
                                  TimeUs mount_timeout_us = kMountTimeoutUs);

// Copies a file or a directory to `target_path`, which must not exist, without a sync. Returns kFailedPrecondition
// unless the bytes are those of the recorded version. An error of the local disk has an error number (get_errno), and
// one of the source has none. A link becomes a copy of its target, except one to a directory in an S3 result. After an
// error, the caller removes `target_path`.
absl::Status download_source(Storage& storage, const pb::VersionedSource& source,
                             const std::filesystem::path& target_path);

// Likewise for an exported directory result of any version. It gets its symbolic links and executable bits back, so
// pack_directory yields the exported checksum unless the result was modified.
absl::Status download_result_directory(Storage& storage, std::string_view url,
                                       const std::filesystem::path& target_path);

}  // namespace handoff
