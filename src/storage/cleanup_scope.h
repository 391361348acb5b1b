#pragma once

#include <optional>
#include <system_error>
#include <thread>

#include "base/cancellation.h"
#include "base/sleep.h"

namespace handoff {

// Gives the requests that clean up after a failed or cancelled operation a short time, whatever the outer
// CancellationScope says. What they leave behind is removed with the job's prefix, or by the next export or submit.
class CleanupScope {
 public:
  CleanupScope() {
    try {
      timer_ = std::jthread([this](std::stop_token has_ended) {
        sleep_unless_stopped(has_ended, kTimeoutUs);
        stop_.request_stop();
      });
    } catch (const std::system_error&) {
      stop_.request_stop();
    }
  }

 private:
  static constexpr TimeUs kTimeoutUs = 2 * kSecond;

  std::stop_source stop_;
  const CancellationScope scope_{stop_.get_token()};
  std::jthread timer_;
};

}  // namespace handoff
