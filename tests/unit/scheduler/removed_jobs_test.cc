#include "scheduler/core/removed_jobs.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

TEST(RemovedJobsTest, SharesFullChunksAndOmitsLaterEntries) {
  constexpr JobId kJobCount = 2 * RemovedJobs::kChunkSize + 1;
  RemovedJobs jobs;
  for (JobId id = 0; id < kJobCount; ++id) jobs.add_job(~uint64_t{id}, id);
  const RemovedJobs::Chunks chunks = jobs.share_entries();
  jobs.add_job(1, kJobCount);
  EXPECT_EQ(jobs.share_entries().at(1), chunks.at(1));
  EXPECT_EQ(jobs.find_job(2), std::nullopt);
  JobId expected_id = 0;
  for (const auto& chunk : chunks) {
    for (const RemovedJobs::Entry& entry : *chunk) {
      ASSERT_EQ(entry.id, expected_id++);
      ASSERT_EQ(jobs.find_job(entry.token_hash), entry.id);
    }
  }
  EXPECT_EQ(expected_id, kJobCount);
}

}  // namespace
}  // namespace handoff
