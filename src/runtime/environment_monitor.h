// Notices that the directories of PATH or LD_LIBRARY_PATH have other real paths, which --resume compares.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "runtime/event_loop.h"

namespace handoff::worker {

// Posts EnvironmentChanged after each such change from `environment`, which is Config.environment. It has a thread of
// its own, because those directories may be on a slow network file system.
class EnvironmentMonitor {
 public:
  EnvironmentMonitor(EventLoop& loop, std::string environment);

  // Resolves the directories at once, and posts EnvironmentChanged with `check_index` even without a change.
  void request_check(uint64_t check_index);

 private:
  void watch_directories(const std::stop_token& stop_token, EventLoop& loop, std::string environment);

  std::mutex mutex_;
  std::condition_variable_any check_requested_;
  uint64_t check_index_ = 0;  // Of the last request that the thread has not taken, or 0.
  std::jthread thread_;
};

}  // namespace handoff::worker
