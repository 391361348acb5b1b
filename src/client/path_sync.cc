#include "client/path_sync.h"

#include "base/file.h"
#include "base/parallel.h"
#include "client/metadata_calls.h"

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
  for (size_t start = 0; start < paths.size();) {
    // The entries of one depth.
    const size_t end = paths.size();
    std::vector<std::vector<std::string>> names(end - start);
    std::atomic<size_t> link_index = SIZE_MAX;
    HANDOFF_RETURN_IF_ERROR(run_metadata_calls(names.size(), [&](size_t index) {
      const fs::path& path = paths[start + index];
      std::error_code error;
      const fs::file_status status = fs::symlink_status(path, error);
      if (error) return make_errno_status(error.value(), path.string());
      if (fs::is_symlink(status)) link_index = start + index;
      if (!fs::is_directory(status)) return absl::OkStatus();
      HANDOFF_ASSIGN_OR_RETURN(names[index], list_directory(path));
      return absl::OkStatus();
    }));
    // A symbolic link cannot be opened for an fsync.
    if (link_index != SIZE_MAX) return sync_file_system(paths[link_index].parent_path());
    for (const std::vector<std::string>& directory_names : names) {
      for (const std::string& name : directory_names) paths.push_back(paths[start] / name);
      ++start;
    }
  }
  return sync_paths(paths);
}

}  // namespace handoff
