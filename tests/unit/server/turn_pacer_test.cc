#include "server/turn_pacer.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

// Returns the interval that the pacer chooses after one second of such turns.
TimeUs get_steady_interval(TurnPacer& pacer, TimeUs start_us, TimeUs period_us, uint64_t message_count,
                           bool has_starving_workers) {
  TimeUs interval_us = 0;
  for (TimeUs now = start_us; now < start_us + kSecond; now += period_us) {
    interval_us = pacer.record_turn(now, message_count, has_starving_workers) - now;
  }
  return interval_us;
}

TEST(TurnPacerTest, DoesNotDelaySerialChain) {
  TurnPacer pacer;
  EXPECT_LT(get_steady_interval(pacer, 0, 2 * kMillisecond, 1, true), kMillisecond);
}

TEST(TurnPacerTest, ReachesMaximumWhileBusyAndRecoversWhenIdle) {
  TurnPacer pacer;
  EXPECT_EQ(get_steady_interval(pacer, 0, 3 * kMillisecond, 1000, false), TurnPacer::kMaxIntervalUs);
  EXPECT_EQ(get_steady_interval(pacer, kSecond, 3 * kMillisecond, 1000, true), TurnPacer::kMaxStarvingIntervalUs);
  EXPECT_LT(get_steady_interval(pacer, 2 * kSecond, 50 * kMillisecond, 1, true), 100);
}

}  // namespace
}  // namespace handoff
