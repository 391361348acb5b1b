// The quotas of the worker's user and group. statfs(2) reports only those of projects.
#pragma once

#include <linux/quota.h>

#include <cstdint>

namespace handoff::worker {

// How much can be allocated before a call fails with EDQUOT.
struct QuotaSpace {
  bool operator==(const QuotaSpace&) const = default;

  uint64_t size_bytes = UINT64_MAX;
  uint64_t inode_count = UINT64_MAX;
};

// `now_s` is the Unix time. A soft limit counts once its grace period has ended.
QuotaSpace compute_quota_space(const if_dqblk& quota, uint64_t now_s);

// Returns the minimum over the enforced quotas that apply to new files in the open `directory`. Finds none before
// Linux 5.14, and none that the server of a network file system enforces. Thread-safe.
QuotaSpace read_quota_space(int directory);

}  // namespace handoff::worker
