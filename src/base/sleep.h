#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/clock.h"

namespace handoff {

// Returns true after `duration_us`, or false as soon as `stop` is requested.
inline bool sleep_unless_stopped(const std::stop_token& stop, TimeUs duration_us) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, std::chrono::microseconds(duration_us), [] { return false; });
  return !stop.stop_requested();
}

}  // namespace handoff
