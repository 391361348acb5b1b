#include "client/replaced_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>

#include "base/file.h"
#include "client/file_version.h"
#include "client/manifest.h"
#include "client/path_sync.h"
#include "job/local_files.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// Whether `path` can be created below `root` without replacing an entry or following a symbolic link.
bool is_vacant(fs::path root, const fs::path& path) {
  for (const fs::path& name : path) {
    std::error_code error;
    const fs::file_status status = fs::symlink_status(root /= name, error);
    if (!fs::is_directory(status)) return !fs::exists(status);
  }
  return false;
}

uint64_t read_stamp(const fs::path& path) {
  const FileVersion version = read_file_version(path).value_or(FileVersion{});
  return version.stamp + version.write_stamp;
}

}  // namespace

void ReplacedFiles::allow_discard(const std::string& path, std::span<const ObjectContent> contents) {
  const fs::path target = directory_ / path;
  struct stat status;
  const auto may_match = [&](const ObjectContent& content) {
    return content.is_directory ? S_ISDIR(status.st_mode)
                                : S_ISREG(status.st_mode) && std::cmp_equal(status.st_size, content.size_bytes);
  };
  if (::lstat(target.c_str(), &status) != 0 || std::ranges::none_of(contents, may_match)) return;
  const uint64_t stamp = read_stamp(target);
  const absl::StatusOr<ObjectContent> content = hash_uploads({target.string()}).front();
  if (!content.ok() || std::ranges::count(contents, *content) == 0) return;
  const std::lock_guard lock(mutex_);
  discardable_stamps_[path] = stamp;
}

absl::Status ReplacedFiles::move_aside(const std::string& path) {
  const fs::path source = directory_ / path;
  if (!has_entry(source)) return absl::OkStatus();
  if (const auto entry = discardable_stamps_.find(path);
      entry != discardable_stamps_.end() && entry->second == read_stamp(source))
    return absl::OkStatus();
  const fs::path root = directory_ / kMetadataDirectoryName / kReplacedDirectoryName;
  fs::path backup = fs::path(fmt::format("{:016x}", token_)) / path;
  for (size_t index = 1; !is_vacant(root, backup); ++index)
    backup = fs::path(fmt::format("{:016x}.{}", token_, index)) / path;
  HANDOFF_RETURN_IF_ERROR(make_directories((root / backup).parent_path()));
  if (std::rename(source.c_str(), (root / backup).c_str()) != 0)
    return make_errno_status(errno, fmt::format("cannot move {} to {}", source.string(), (root / backup).string()));
  const std::lock_guard lock(mutex_);
  changed_directories_.insert({root.parent_path(), root, source.parent_path()});
  while (backup.has_parent_path()) changed_directories_.insert(root / (backup = backup.parent_path()));
  return absl::OkStatus();
}

absl::Status ReplacedFiles::remove_entry(const std::string& path) {
  const fs::path target = directory_ / path;
  if (!has_entry(target)) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(remove_recursively(target));
  const std::lock_guard lock(mutex_);
  changed_directories_.insert(target.parent_path());
  return absl::OkStatus();
}

absl::Status ReplacedFiles::sync_renames() {
  // A concurrent call must not return before this sync has succeeded, because it may cover that caller's rename.
  const std::lock_guard lock(mutex_);
  HANDOFF_RETURN_IF_ERROR(sync_paths({changed_directories_.begin(), changed_directories_.end()}));
  changed_directories_.clear();
  return absl::OkStatus();
}

}  // namespace handoff
