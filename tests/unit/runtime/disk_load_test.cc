#include "runtime/disk_load.h"

#include "../base/test_support.h"

namespace handoff::worker {
namespace {

TEST(DiskLoadTest, ComparesSamplesThatAreAtLeastOneSecondApart) {
  const TemporaryDirectory directory;
  DiskLoad load(directory / "stat");
  ASSERT_OK(write_file(directory / "stat", "    1     2 3 4 5 6 7 8 9    1000 11\n"));
  EXPECT_DOUBLE_EQ(load.measure_busy_fraction(10 * kSecond), 0.1);
  ASSERT_OK(write_file(directory / "stat", "    1     2 3 4 5 6 7 8 9    2500 11\n"));
  EXPECT_DOUBLE_EQ(load.measure_busy_fraction(10 * kSecond + 1), 0.1);
  EXPECT_DOUBLE_EQ(load.measure_busy_fraction(12 * kSecond), 0.75);
}

TEST(DiskLoadTest, IgnoresIdleTimeBeforeRestart) {
  const TemporaryDirectory directory;
  DiskLoad load(directory / "stat");
  ASSERT_OK(write_file(directory / "stat", "1 2 3 4 5 6 7 8 9 1000 11\n"));
  EXPECT_DOUBLE_EQ(load.measure_busy_fraction(10 * kSecond), 0.1);
  load.restart_measurement(100 * kSecond);
  ASSERT_OK(write_file(directory / "stat", "1 2 3 4 5 6 7 8 9 1250 11\n"));
  EXPECT_DOUBLE_EQ(load.measure_busy_fraction(100 * kSecond + 250 * kMillisecond), 1);
  EXPECT_DOUBLE_EQ(load.measure_busy_fraction(100 * kSecond + 500 * kMillisecond), 0.5);
}

TEST(DiskLoadTest, DiskWithoutStatisticsCountsAsBusy) {
  EXPECT_EQ(DiskLoad(get_disk_stat_path("/proc")).measure_busy_fraction(10 * kSecond), 1);
}

}  // namespace
}  // namespace handoff::worker
