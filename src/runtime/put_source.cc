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
  return Identity{status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec};
}

}  // namespace handoff::worker
