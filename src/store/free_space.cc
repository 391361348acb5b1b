#include "store/free_space.h"

#include <sys/statvfs.h>

namespace handoff::worker {

uint64_t FreeSpace::measure_bytes() {
  constexpr uint64_t kFullFileSystemBytes = 256 << 10;
  struct statvfs status;
  if (::statvfs(path_.c_str(), &status) != 0 || status.f_blocks == 0) return UINT64_MAX;
  const bool has_free_inodes = status.f_files == 0 || status.f_favail > 0;
  const uint64_t free_bytes = has_free_inodes ? uint64_t{status.f_bavail} * status.f_frsize : 0;
  if (free_bytes < kFullFileSystemBytes) full_at_us_ = get_time_us();
  return free_bytes;
}

}  // namespace handoff::worker
