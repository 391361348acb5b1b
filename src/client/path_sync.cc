#include "client/path_sync.h"

#include "base/file.h"
#include "base/parallel.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// Concurrent syncs share the flushes of the disk's cache.
constexpr size_t kSyncThreadCount = 32;

absl::Status sync_file_system(const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(directory, O_RDONLY));
  return syncfs(file.get()) == 0 ? absl::OkStatus() : make_errno_status(errno, "syncfs " + directory.string());
}

absl::Status sync_path(const fs::path& path) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  return fsync(file.get()) == 0 ? absl::OkStatus() : make_errno_status(errno, "fsync " + path.string());
}

}  // namespace

absl::Status sync_paths(const std::vector<fs::path>& paths) {
  std::vector<absl::Status> statuses(paths.size());
  run_in_parallel(paths.size(), kSyncThreadCount, [&](size_t index) { statuses[index] = sync_path(paths[index]); });
  for (const absl::Status& status : statuses) HANDOFF_RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

absl::Status sync_trees(std::vector<fs::path> paths) {
  for (size_t index = 0; index < paths.size(); ++index) {
    const fs::path path = paths[index];
    std::error_code error;
    const fs::file_status status = fs::symlink_status(path, error);
    if (error) return make_errno_status(error.value(), path.string());
    // A symbolic link cannot be opened for an fsync.
    if (fs::is_symlink(status)) return sync_file_system(path.parent_path());
    if (!fs::is_directory(status)) continue;
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(path));
    for (const std::string& name : names) paths.push_back(path / name);
  }
  return sync_paths(paths);
}

}  // namespace handoff
