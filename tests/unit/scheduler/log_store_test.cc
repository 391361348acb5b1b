#include "scheduler/core/log_store.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

constexpr size_t kMebibyte = 1 << 20;

void add_logs(LogStore& store, JobId job, uint32_t attempt_count) {
  pb::LogRecord record;
  record.set_job(job);
  record.set_task_name("t");
  record.set_stderr_log(std::string(kMebibyte, 'x'));
  for (uint32_t attempt = 1; attempt <= attempt_count; ++attempt) {
    record.set_attempt(attempt);
    store.add_record(record);
  }
}

TEST(LogStoreTest, DropsTheOldestLogsOfAJobAndThenOfAllJobs) {
  LogStore store;
  add_logs(store, 1, 1);
  add_logs(store, 2, 40);
  EXPECT_NE(store.find_record(1, "t", 1), nullptr);
  EXPECT_EQ(store.find_record(2, "t", 24), nullptr);
  add_logs(store, 3, 16);
  EXPECT_EQ(store.find_record(1, "t", 1), nullptr);
  EXPECT_NE(store.find_record(2, "t", 25), nullptr);
  EXPECT_EQ(store.get_records().size(), 32U);
}

TEST(LogRateLimiterTest, AllowsOneBurstAndThenOneMebibytePerSecond) {
  LogRateLimiter limiter;
  EXPECT_FALSE(limiter.try_acquire_bytes(100 * kSecond, 33 * kMebibyte));
  EXPECT_TRUE(limiter.try_acquire_bytes(100 * kSecond, 32 * kMebibyte));
  EXPECT_FALSE(limiter.try_acquire_bytes(101 * kSecond, 2 * kMebibyte));
  EXPECT_TRUE(limiter.try_acquire_bytes(101 * kSecond, kMebibyte));
}

}  // namespace
}  // namespace handoff
