#include "store/free_space.h"

#include <sys/vfs.h>

#include "base/privileged_space.h"

namespace handoff::worker {
uint64_t FreeSpace::measure_bytes() {
  constexpr uint64_t kFullFileSystemBytes = 256 << 10;
  constexpr uint64_t kAmpleBytes = 1 << 30;
  constexpr uint64_t kAmpleInodeCount = 100'000;
  constexpr TimeUs kAmpleSpaceValidityUs = 10 * kMillisecond;
  struct statfs status;
  if (::statfs(path_.c_str(), &status) != 0 || status.f_blocks == 0) return UINT64_MAX;
  const bool has_free_inodes = status.f_files == 0 || status.f_ffree > 0;
  const uint64_t free_bytes = has_free_inodes ? uint64_t{status.f_bavail} * status.f_frsize : 0;
  const TimeUs now_us = get_time_us();
  if (free_bytes < kFullFileSystemBytes) {
    full_at_us_ = now_us;
    if (!has_free_inodes || count_privileged_bytes(status) < kFullFileSystemBytes) exhausted_at_us_ = now_us;
  }
  const bool is_ample = free_bytes >= kAmpleBytes && (status.f_files == 0 || status.f_ffree >= kAmpleInodeCount);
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
