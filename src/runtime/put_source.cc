#include "runtime/put_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "runtime/reaper/tree_stamp.h"

namespace handoff::worker {

PutSource::PutSource(WriteWatcher& watcher, std::string path, std::string name)
    : watcher_(&watcher), path_(std::move(path)), name_(std::move(name)) {
  // A named pipe is written to during its put.
  std::error_code error;
  if (!std::filesystem::is_regular_file(path_, error) && !std::filesystem::is_directory(path_, error)) return;
  identity_ = read_identity();
  add_watches();
  stamp_ = reaper::compute_tree_stamp(path_.c_str());
}

void PutSource::add_watches() {
  watches_.push_back(watcher_->add_watch(path_));
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(path_, error); entry != end(entry); entry.increment(error)) {
    if (entry->is_directory(error)) watches_.push_back(watcher_->add_watch(entry->path()));
  }
  if (std::ranges::count(watches_, nullptr) > 0) watches_.clear();
}

bool PutSource::has_changed() const {
  if (!identity_) return false;
  if (std::ranges::any_of(watches_, [&](const auto& watch) { return watcher_->was_written(*watch); })) return true;
  return identity_ == read_identity() ? stamp_ != reaper::compute_tree_stamp(path_.c_str()) : watches_.empty();
}

std::optional<PutSource::Identity> PutSource::read_identity() const {
  struct statx status {};
  if (::statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return std::nullopt;
  alignas(file_handle) char buffer[sizeof(file_handle) + MAX_HANDLE_SZ] = {};
  auto* const handle = reinterpret_cast<file_handle*>(buffer);
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  ::name_to_handle_at(AT_FDCWD, path_.c_str(), handle, &mount_id, AT_SYMLINK_FOLLOW);
  return Identity{status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                  std::string(buffer, sizeof(buffer))};
}

}  // namespace handoff::worker
