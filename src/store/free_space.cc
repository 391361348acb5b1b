#include "store/free_space.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/privileged_space.h"
#include "store/disk_quota.h"

namespace handoff::worker {

FreeSpace::FreeSpace(std::string path)
    : path_(std::move(path)), directory_(::open(path_.c_str(), O_PATH | O_CLOEXEC)) {}

uint64_t FreeSpace::measure_bytes() {
  constexpr uint64_t kFullFileSystemBytes = 256 << 10;
  constexpr uint64_t kAmpleBytes = 1 << 30;
  constexpr uint64_t kAmpleInodeCount = 100'000;
  constexpr TimeUs kAmpleSpaceValidityUs = 10 * kMillisecond;
  struct statfs status;
  if (::statfs(path_.c_str(), &status) != 0 || status.f_blocks == 0) return UINT64_MAX;
  const QuotaSpace quota = read_quota_space(directory_.get());
  const uint64_t free_inode_count =
      std::min<uint64_t>(status.f_files == 0 ? UINT64_MAX : status.f_ffree, quota.inode_count);
  const uint64_t free_bytes =
      free_inode_count > 0 ? std::min<uint64_t>(uint64_t{status.f_bavail} * status.f_frsize, quota.size_bytes) : 0;
  const TimeUs now_us = get_time_us();
  if (free_bytes < kFullFileSystemBytes) {
    full_at_us_ = now_us;
    if (free_inode_count == 0 || std::min(count_privileged_bytes(status), quota.size_bytes) < kFullFileSystemBytes)
      exhausted_at_us_ = now_us;
  }
  const bool is_ample = free_bytes >= kAmpleBytes && free_inode_count >= kAmpleInodeCount;
  has_space_until_us_ = is_ample ? now_us + kAmpleSpaceValidityUs : INT64_MIN;
  return free_bytes;
}

uint64_t FreeSpace::measure_total_bytes() const {
  struct statfs status;
  return ::statfs(path_.c_str(), &status) == 0 ? uint64_t{status.f_blocks} * status.f_frsize : 0;
}

void FreeSpace::measure_before_delete() {
  if (get_time_us() >= has_space_until_us_) measure_bytes();
}

}  // namespace handoff::worker
