#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/clock.h"

namespace handoff {

// Chooses the minimum interval between the turns of the event loop. A turn costs a journal sync, several wake-ups and
// two system calls per connection however few messages it handles, so a busy scheduler lets messages accumulate. The
// interval is proportional to the recent message rate, which keeps it below the round trip of a serial chain of tasks.
class TurnPacer {
 public:
  // While every worker has work. The attempts that are queued on the workers hide this delay.
  static constexpr TimeUs kMaxIntervalUs = 10 * kMillisecond;
  static constexpr TimeUs kMaxStarvingIntervalUs = 2 * kMillisecond;

  // Returns the earliest start of the next turn.
  TimeUs record_turn(TimeUs start_us, uint64_t message_count, bool has_starving_workers) {
    recent_message_count_ *= std::exp(static_cast<double>(last_start_us_ - start_us) / kWindowUs);
    recent_message_count_ += message_count;
    last_start_us_ = start_us;
    const double messages_per_second = recent_message_count_ * kSecond / kWindowUs;
    const TimeUs max_interval_us = has_starving_workers ? kMaxStarvingIntervalUs : kMaxIntervalUs;
    return start_us +
           static_cast<TimeUs>(max_interval_us * std::min(1.0, messages_per_second / kBusyMessagesPerSecond));
  }

 private:
  static constexpr TimeUs kWindowUs = 50 * kMillisecond;
  static constexpr double kBusyMessagesPerSecond = 3000;

  TimeUs last_start_us_ = 0;
  double recent_message_count_ = 0;
};

}  // namespace handoff
