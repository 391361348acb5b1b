#include "transfer/disk_scheduler.h"

#include <gtest/gtest.h>

#include <optional>

namespace handoff {
namespace {

// The test's thread runs the reads, and a CallScope stands for a call on another thread.
class DiskSchedulerTest : public testing::Test {
 protected:
  static constexpr int kTimeoutIntervalCount = 5;

  std::shared_ptr<DiskScheduler::Read> add_read(int& read_count) {
    auto read = std::make_shared<DiskScheduler::Read>(&read_count, [&read_count] { ++read_count; });
    scheduler_.add_read(read);
    return read;
  }
  void run_reads() {
    context_.restart();
    context_.poll();
  }
  void add_intervals(int count) {
    for (int index = 0; index < count; ++index) scheduler_.add_interval();
  }

  asio::io_context context_;
  DiskScheduler scheduler_{
      context_, {.thread_count = 3, .max_reads_per_file = 2, .timeout_us = kTimeoutIntervalCount, .interval_us = 1}};
  int first_file_ = 0, second_file_ = 0;  // Each counts its reads.
};

TEST_F(DiskSchedulerTest, CancelledReadDoesNotRun) {
  add_read(first_file_);
  const auto read = add_read(second_file_);
  run_reads();
  EXPECT_EQ(first_file_, 0);
  EXPECT_EQ(second_file_, 1);
}

TEST_F(DiskSchedulerTest, ReadsOfOverdueFileWaitUntilItsCallReturns) {
  std::optional<DiskScheduler::CallScope> call(std::in_place, scheduler_, &first_file_);
  add_intervals(kTimeoutIntervalCount - 1);
  EXPECT_FALSE(scheduler_.is_overdue(&first_file_));
  add_intervals(1);
  std::vector reads = {add_read(second_file_)};
  for (int index = 0; index < 10; ++index) reads.push_back(add_read(first_file_));
  reads.erase(reads.begin() + 1, reads.begin() + 4);
  run_reads();
  EXPECT_TRUE(scheduler_.is_overdue(&first_file_));
  EXPECT_FALSE(scheduler_.is_overdue(&second_file_));
  EXPECT_EQ(first_file_, 0);
  EXPECT_EQ(second_file_, 1);
  call.reset();
  run_reads();
  EXPECT_EQ(first_file_, 7);
}

TEST_F(DiskSchedulerTest, OnlyReturnOfEarlierCallRestartsTimeout) {
  std::optional<DiskScheduler::CallScope> earlier_call(std::in_place, scheduler_, &first_file_);
  const DiskScheduler::CallScope call(scheduler_, &second_file_);
  add_intervals(kTimeoutIntervalCount - 1);
  earlier_call.reset();
  add_intervals(kTimeoutIntervalCount - 1);
  EXPECT_FALSE(scheduler_.is_overdue(&second_file_));
  const auto later_read = add_read(first_file_);
  run_reads();
  add_intervals(1);
  EXPECT_TRUE(scheduler_.is_overdue(&second_file_));
}

TEST_F(DiskSchedulerTest, EveryFileIsOverdueWhileAllThreadsAreBlocked) {
  const int files[3] = {};
  const DiskScheduler::CallScope first_call(scheduler_, &files[0]), second_call(scheduler_, &files[1]);
  add_intervals(kTimeoutIntervalCount);
  const DiskScheduler::CallScope third_call(scheduler_, &files[2]);
  EXPECT_FALSE(scheduler_.is_overdue(&first_file_));
  add_intervals(kTimeoutIntervalCount);
  EXPECT_TRUE(scheduler_.is_overdue(&first_file_));
}

}  // namespace
}  // namespace handoff
