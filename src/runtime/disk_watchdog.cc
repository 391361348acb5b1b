#include "runtime/disk_watchdog.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/sleep.h"

namespace handoff::worker {
namespace {

// A worker on a busy machine is late by less.
constexpr TimeUs kRenewalGraceUs = 100 * kMillisecond;
constexpr TimeUs kOverdueIntervalUs = 2 * kMillisecond;

}  // namespace

DiskWatchdog::DiskWatchdog(const DiskAllowance& allowance, FreeSpace& free_space)
    : change_event_(::eventfd(0, EFD_NONBLOCK)),
      thread_([&](const std::stop_token& token) { watch_allowance(token, allowance, free_space); }) {}

bool DiskWatchdog::should_freeze_tasks() const {
  eventfd_t change_count = 0;
  ::eventfd_read(change_event_.get(), &change_count);
  return is_exhausted_;
}

void DiskWatchdog::watch_allowance(const std::stop_token& stop_token, const DiskAllowance& allowance,
                                   FreeSpace& free_space) {
  while (!stop_token.stop_requested()) {
    const TimeUs remaining_us = allowance.renewal_due_us + kRenewalGraceUs - get_time_us();
    // Space that another program frees does not end a freeze.
    const bool is_exhausted =
        remaining_us <= 0 && (is_exhausted_ || free_space.measure_bytes() < allowance.min_free_bytes);
    if (is_exhausted_.exchange(is_exhausted) != is_exhausted) ::eventfd_write(change_event_.get(), 1);
    sleep_unless_stopped(stop_token, std::clamp(remaining_us, kOverdueIntervalUs, kRenewalGraceUs));
  }
}

}  // namespace handoff::worker
