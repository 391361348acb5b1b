#include "base/privileged_space.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace handoff {
namespace {

// The root of another user namespace has no privilege on the machine's file systems.
bool is_real_root() {
  constexpr ino_t kInitialUserNamespace = 0xEFFFFFFD;
  struct stat status;
  return ::geteuid() == 0 && ::stat("/proc/self/ns/user", &status) == 0 && status.st_ino == kInitialUserNamespace;
}

}  // namespace

uint64_t count_privileged_bytes(const struct statfs& status) {
  if (status.f_type != EXT4_SUPER_MAGIC || !is_real_root()) return 0;
  // ext4 withholds 2% of its blocks, and at most 4,096, from root too. f_blocks lacks the metadata, hence the 3%.
  const uint64_t withheld_count = std::min<uint64_t>(status.f_blocks * 3 / 100, 4096);
  return (std::max<uint64_t>(status.f_bfree, withheld_count) - withheld_count) * status.f_frsize;
}

}  // namespace handoff
