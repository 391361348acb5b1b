#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

// Logs the cause and ends the process with exit code 1 if a blocked thread prevents an orderly exit: when this object
// still exists 2 s after a failure, or when no progress is reported for `progress_timeout_us`. A pause of the process
// does not count. Thread-safe.
class ExitWatchdog {
 public:
  explicit ExitWatchdog(TimeUs progress_timeout_us);

  void report_progress() { has_progress_ = true; }
  void report_failure(const absl::Status& cause);

 private:
  void run(const std::stop_token& stop);

  const TimeUs progress_timeout_us_;
  std::atomic<bool> has_progress_ = false;
  std::mutex mutex_;
  std::optional<std::string> failure_;  // The first one. Guarded by mutex_.
  std::condition_variable_any stop_requested_;
  std::jthread thread_;
};

}  // namespace handoff
