#include "runtime/idle_meter.h"

#include <gtest/gtest.h>

namespace handoff::worker {
namespace {

TEST(IdleMeterTest, CountsIoWaitAsIdleAndStealAsBusyBetweenTheLastTwoSamples) {
  IdleMeter meter;
  meter.add_sample("cpu  100 0 0 900 0 0 0 0 0 0\ncpu0 100 0 0 900 0 0 0 0 0 0\n");
  EXPECT_DOUBLE_EQ(meter.get_idle_fraction(), 0.9);
  meter.add_sample("cpu  120 0 10 910 20 0 0 40 7 0\n");
  EXPECT_DOUBLE_EQ(meter.get_idle_fraction(), 0.3);
}

TEST(IdleMeterTest, ReportsIdleCpusWithoutCounters) {
  IdleMeter meter;
  meter.add_sample("");
  EXPECT_EQ(meter.get_idle_fraction(), 1);
}

}  // namespace
}  // namespace handoff::worker
