#include "runtime/put_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "runtime/reaper/tree_stamp.h"

namespace handoff::worker {

absl::StatusOr<PutSource> PutSource::record_state(WriteWatcher& watcher, const FileView& view,
                                                  const std::string& path) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string own_path, view.resolve_path(path));
  PutSource source(watcher, path);
  source.add_tree(view, own_path);
  return source;
}

void PutSource::add_tree(const FileView& view, const std::string& path) {
  // A named pipe is written to during its put.
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error) && !std::filesystem::is_directory(path, error)) return;
  if (trees_.contains(path)) return;
  Tree& tree = trees_[path] = {.watches = {watcher_->add_watch(path)}, .identity = read_identity(path)};
  std::vector<std::string> file_paths;
  if (std::filesystem::is_regular_file(path, error)) file_paths.push_back(path);
  for (std::filesystem::recursive_directory_iterator entry(path, error); entry != end(entry); entry.increment(error)) {
    if (entry->is_symlink(error)) {
      // The put itself fails for a link without a target.
      const absl::StatusOr<std::string> target = view.resolve_path(entry->path());
      if (target.ok() && !target->starts_with(path + "/")) add_tree(view, *target);
    } else if (entry->is_directory(error)) {
      tree.watches.push_back(watcher_->add_watch(entry->path()));
    } else if (entry->is_regular_file(error)) {
      file_paths.push_back(entry->path());
    }
  }
  if (std::ranges::count(tree.watches, nullptr) > 0) tree.watches.clear();
  tree.stamp = reaper::compute_tree_stamp(path.c_str());
  for (std::string& file_path : file_paths) {
    // The kernel generates the files of /proc and /sys at each read, and their sizes are not those of their contents.
    const uint64_t size_bytes = std::filesystem::file_size(file_path, error);
    if (error || size_bytes == 0) continue;
    if (const absl::StatusOr<FileDigest> digest = hash_file(file_path); digest.ok() && digest->size_bytes == size_bytes)
      tree.digests.emplace_back(std::move(file_path), *digest);
  }
}

bool PutSource::has_other_bytes(const Tree& tree) {
  return std::ranges::any_of(tree.digests, [](const auto& entry) {
    const auto& [path, digest] = entry;
    return hash_file(path).value_or(digest) != digest;
  });
}

bool PutSource::has_changed() const {
  return std::ranges::any_of(trees_, [&](const auto& entry) {
    const auto& [path, tree] = entry;
    if (std::ranges::any_of(tree.watches, [&](const auto& watch) { return watcher_->was_written(*watch); }))
      return true;
    return tree.identity == read_identity(path)
               ? tree.stamp != reaper::compute_tree_stamp(path.c_str()) || has_other_bytes(tree)
               : tree.watches.empty();
  });
}

std::optional<PutSource::Identity> PutSource::read_identity(const std::string& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return std::nullopt;
  alignas(file_handle) char buffer[sizeof(file_handle) + MAX_HANDLE_SZ] = {};
  auto* const handle = reinterpret_cast<file_handle*>(buffer);
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  ::name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount_id, AT_SYMLINK_FOLLOW);
  return Identity{status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                  std::string(buffer, sizeof(buffer))};
}

}  // namespace handoff::worker
