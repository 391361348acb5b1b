#include "group/exit_watchdog.h"

#include <cstdlib>

#include "base/log.h"
#include "base/units.h"

namespace handoff {
namespace {

constexpr TimeUs kCheckIntervalUs = 250 * kMillisecond;
constexpr TimeUs kOrderlyExitTimeoutUs = 2 * kSecond;
// Another thread writes the log, possibly to the same hung disk.
constexpr auto kLogTimeout = std::chrono::seconds(1);

}  // namespace

ExitWatchdog::ExitWatchdog(TimeUs progress_timeout_us)
    : progress_timeout_us_(progress_timeout_us), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void ExitWatchdog::report_failure(const absl::Status& cause) {
  const std::lock_guard lock(mutex_);
  if (!failure_ && !cause.ok()) failure_ = get_message(cause);
}

void ExitWatchdog::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "watchdog");
  std::unique_lock lock(mutex_);
  for (TimeUs idle_us = 0, failed_us = 0; failed_us < kOrderlyExitTimeoutUs;) {
    stop_requested_.wait_for(lock, stop, std::chrono::microseconds(kCheckIntervalUs), [] { return false; });
    if (stop.stop_requested()) return;
    idle_us = has_progress_.exchange(false) ? 0 : idle_us + kCheckIntervalUs;
    if (!failure_ && idle_us > progress_timeout_us_) {
      failure_ = fmt::format("an access to the state directory has not returned for {}", format_duration(idle_us));
    }
    if (failure_) failed_us += kCheckIntervalUs;
  }
  log_error("{}", failure_.value_or(""));
  std::this_thread::sleep_for(kLogTimeout);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace handoff
