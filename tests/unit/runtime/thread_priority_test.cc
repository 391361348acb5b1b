#include "runtime/thread_priority.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace handoff::worker {
namespace {

TEST(ThreadPriorityTest, IsRealTimeOnlyWhileMostlyIdle) {
  std::jthread([] {
    const sched_param real_time{.sched_priority = 1};
    if (::sched_setscheduler(0, SCHED_FIFO, &real_time) != 0) GTEST_SKIP() << "SCHED_FIFO is not permitted";
    const sched_param normal{};
    ASSERT_EQ(::sched_setscheduler(0, SCHED_OTHER, &normal), 0);

    ThreadPriority priority;
    EXPECT_EQ(::sched_getscheduler(0), SCHED_FIFO);
    const TimeUs deadline_us = get_time_us() + 10 * kSecond;
    while (::sched_getscheduler(0) == SCHED_FIFO && get_time_us() < deadline_us) priority.update_priority();
    EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    priority.update_priority();
    EXPECT_EQ(::sched_getscheduler(0), SCHED_FIFO);
  }).join();
}

TEST(ThreadPriorityTest, LeavesMostOfABusyCpuToOtherThreads) {
  std::jthread([] {
    const TimeUs start_us = get_time_us();
    const TimeUs start_cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    ThreadPriority priority;
    if (::sched_getscheduler(0) != SCHED_FIFO) GTEST_SKIP() << "SCHED_FIFO is not permitted";
    while (get_time_us() - start_us < kSecond) {
      // On a busy CPU, the thread gets almost no time without its priority.
      if (::sched_getscheduler(0) != SCHED_FIFO) std::this_thread::sleep_for(std::chrono::milliseconds(10));
      priority.update_priority();
    }
    EXPECT_LT(read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_us, (get_time_us() - start_us) / 3);
  }).join();
}

}  // namespace
}  // namespace handoff::worker
