#include "store/disk_quota.h"

#include <gtest/gtest.h>

#include <string_view>

namespace handoff::worker {
namespace {

TEST(DiskQuotaTest, ComputesWhatRemainsBelowTheLimits) {
  constexpr uint64_t kNowS = 1000;
  struct TestCase {
    std::string_view name;
    if_dqblk quota;
    QuotaSpace expected_space;
  };
  const TestCase test_cases[] = {
      {"no limit", {.dqb_curspace = 5000, .dqb_curinodes = 5}, {}},
      {"limit in KiB, usage in bytes", {.dqb_bhardlimit = 8, .dqb_curspace = 5000}, {.size_bytes = 3192}},
      {"over the hard limit", {.dqb_bhardlimit = 4, .dqb_curspace = 5000}, {.size_bytes = 0}},
      {"at the soft limit", {.dqb_bsoftlimit = 4, .dqb_curspace = 4096}, {}},
      {"in the grace period",
       {.dqb_bhardlimit = 8, .dqb_bsoftlimit = 4, .dqb_curspace = 5000, .dqb_btime = kNowS + 1},
       {.size_bytes = 3192}},
      {"after the grace period",
       {.dqb_bhardlimit = 8, .dqb_bsoftlimit = 4, .dqb_curspace = 5000, .dqb_btime = kNowS},
       {.size_bytes = 0}},
      {"inode limit", {.dqb_ihardlimit = 8, .dqb_curinodes = 5}, {.inode_count = 3}},
      {"inodes after the grace period",
       {.dqb_isoftlimit = 4, .dqb_curinodes = 5, .dqb_itime = kNowS},
       {.inode_count = 0}},
  };
  for (const auto& [name, quota, expected_space] : test_cases) {
    SCOPED_TRACE(name);
    EXPECT_EQ(compute_quota_space(quota, kNowS), expected_space);
  }
}

}  // namespace
}  // namespace handoff::worker
