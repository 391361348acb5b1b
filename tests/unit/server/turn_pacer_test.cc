#include "server/turn_pacer.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

// Returns the interval that the pacer chooses after one second of such turns.
TimeUs get_steady_interval(TurnPacer& pacer, TimeUs start_us, TimeUs period_us, uint64_t message_count) {
  TimeUs interval_us = 0;
  for (TimeUs now = start_us; now < start_us + kSecond; now += period_us) {
    interval_us = pacer.record_turn(now, message_count) - now;
  }
  return interval_us;
}

TEST(TurnPacerTest, DoesNotDelaySerialChain) {
  TurnPacer pacer;
  EXPECT_LT(get_steady_interval(pacer, 0, 2 * kMillisecond, 1), kMillisecond);
}

TEST(TurnPacerTest, ReachesMaximumWhileBusyAndRecoversWhenIdle) {
  TurnPacer pacer;
  EXPECT_EQ(get_steady_interval(pacer, 0, 3 * kMillisecond, 1000), TurnPacer::kMaxIntervalUs);
  EXPECT_LT(get_steady_interval(pacer, kSecond, 50 * kMillisecond, 1), 100);
}

}  // namespace
}  // namespace handoff
