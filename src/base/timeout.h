#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/clock.h"

namespace handoff {

// A timeout for a peer's response that does not count a pause of this process. The peer could not answer a request
// that was not sent, and a stall of the machine may have paused it too. The caller waits in slices, and a slice
// that ends late counts as kMaxSliceUs.
class SlicedTimeout {
 public:
  static constexpr TimeUs kMaxSliceUs = 250 * kMillisecond;

  explicit SlicedTimeout(TimeUs timeout_us) : remaining_us_(timeout_us) {}

  // Ends the current slice.
  bool has_expired() {
    const TimeUs now_us = get_time_us();
    remaining_us_ -= std::min(now_us - std::exchange(slice_start_us_, now_us), kMaxSliceUs);
    return remaining_us_ <= 0;
  }

  // Returns the longest wait before the next call of has_expired.
  std::chrono::microseconds get_slice() const {
    return std::chrono::microseconds(std::min(remaining_us_, kMaxSliceUs));
  }

 private:
  TimeUs remaining_us_;
  TimeUs slice_start_us_ = get_time_us();
};

}  // namespace handoff
