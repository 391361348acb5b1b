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

}  // namespace
}  // namespace handoff::worker
