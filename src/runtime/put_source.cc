#include "runtime/put_source.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/reaper/tree_stamp.h"

namespace handoff::worker {

PutSource::PutSource(std::string path)
    : path_(std::move(path)), identity_(read_identity()), stamp_(reaper::compute_tree_stamp(path_.c_str())) {}

bool PutSource::has_changed() const {
  return identity_ && identity_ == read_identity() && stamp_ != reaper::compute_tree_stamp(path_.c_str());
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
