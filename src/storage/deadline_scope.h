#pragma once

#include <system_error>
#include <thread>

#include "base/cancellation.h"
#include "base/sleep.h"

namespace handoff {

// For the requests that clean up after a failed or cancelled operation. What they leave behind is removed with the
// job's prefix, or by the next export or submit.
inline constexpr TimeUs kCleanupTimeoutUs = 2 * kSecond;

// Replaces the thread's CancellationScope by one that is stopped after `timeout_us`.
class DeadlineScope {
 public:
  explicit DeadlineScope(TimeUs timeout_us) {
    try {
      timer_ = std::jthread([this, deadline_us = get_time_us() + timeout_us](std::stop_token has_ended) {
        sleep_unless_stopped(has_ended, deadline_us - get_time_us());
        stop_.request_stop();
      });
    } catch (const std::system_error&) {
      stop_.request_stop();
    }
  }

 private:
  std::stop_source stop_;
  const CancellationScope scope_{stop_.get_token()};
  std::jthread timer_;
};

}  // namespace handoff
