#pragma once

#include <cstdint>

#include "base/clock.h"

namespace handoff {

// Tells from samples of the scheduler's thread whether it makes progress. CPU time counts as progress, so that no
// member abandons a long restore. In the event loop, whose turns are short, it counts only up to kMaxTurnCpuTimeUs.
class ThreadProgress {
 public:
  static constexpr TimeUs kMaxTurnCpuTimeUs = 15 * kSecond;

  // Returns whether the thread has made progress since the previous sample. Both numbers are cumulative.
  bool add_sample(uint64_t heartbeat_count, TimeUs cpu_time_us, bool is_in_event_loop) {
    const bool has_heartbeat = heartbeat_count != heartbeat_count_;
    const bool has_run = cpu_time_us != cpu_time_us_;
    heartbeat_count_ = heartbeat_count;
    cpu_time_us_ = cpu_time_us;
    if (has_heartbeat || !is_in_event_loop) turn_start_cpu_time_us_ = cpu_time_us;
    return has_heartbeat || (has_run && cpu_time_us - turn_start_cpu_time_us_ <= kMaxTurnCpuTimeUs);
  }

 private:
  uint64_t heartbeat_count_ = 0;
  TimeUs cpu_time_us_ = 0;
  TimeUs turn_start_cpu_time_us_ = 0;
};

}  // namespace handoff
