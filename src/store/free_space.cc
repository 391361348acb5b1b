#include "store/free_space.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

namespace handoff::worker {
namespace {

// The root of another user namespace has no privilege on the machine's file systems.
bool is_real_root() {
  constexpr ino_t kInitialUserNamespace = 0xEFFFFFFD;
  struct stat status;
  return ::geteuid() == 0 && ::stat("/proc/self/ns/user", &status) == 0 && status.st_ino == kInitialUserNamespace;
}

// Returns the free bytes including those that are reserved for this process, or 0 if there is no such reserve.
uint64_t count_privileged_bytes(const struct statfs& status) {
  if (status.f_type != EXT4_SUPER_MAGIC || !is_real_root()) return 0;
  // ext4 withholds 2% of its blocks, and at most 4,096, from root too. f_blocks lacks the metadata, hence the 3%.
  const uint64_t withheld_count = std::min<uint64_t>(status.f_blocks * 3 / 100, 4096);
  return (std::max<uint64_t>(status.f_bfree, withheld_count) - withheld_count) * status.f_frsize;
}

}  // namespace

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

void FreeSpace::measure_before_delete() {
  if (get_time_us() >= has_space_until_us_) measure_bytes();
}

}  // namespace handoff::worker
