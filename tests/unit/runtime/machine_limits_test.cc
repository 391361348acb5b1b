#include "runtime/machine_limits.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/clock.h"

namespace handoff::worker {
namespace {

TEST(MachineLimitsTest, BusyTimeCoversOnlyTheCpusOfTheAffinityMask) {
  if (read_busy_time_us() == 0) GTEST_SKIP() << "a CPU quota applies";
  std::jthread([] {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(::sched_getcpu(), &cpus);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    const uint64_t start_busy_us = read_busy_time_us();
    const TimeUs end_cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) + 500 * kMillisecond;
    while (read_clock_us(CLOCK_THREAD_CPUTIME_ID) < end_cpu_time_us) {
    }
    // The kernel counts in ticks of 10 ms. Other programs on this CPU can only add to the time.
    EXPECT_GE(read_busy_time_us() - start_busy_us, 450 * kMillisecond);
  });
}

}  // namespace
}  // namespace handoff::worker
