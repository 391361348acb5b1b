#include "runtime/disk_watchdog.h"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "base/file.h"
#include "runtime/process_tree.h"
#include "runtime/thread_priority.h"

namespace handoff::worker {
namespace {

// A worker on a busy machine is late by less.
constexpr TimeUs kRenewalGraceUs = 100 * kMillisecond;
constexpr TimeUs kOverdueIntervalUs = 2 * kMillisecond;
constexpr TimeUs kMinCountIntervalUs = 500;

// Returns the bytes that the processes and their reaped children have written to files. Pipes do not count.
uint64_t read_written_bytes(const ProcessSet& processes) {
  uint64_t total_bytes = 0;
  for (const pid_t process : processes) {
    total_bytes += parse_labeled_number(read_file(fmt::format("/proc/{}/io", process)).value_or(""), "\nwrite_bytes:");
  }
  return total_bytes;
}

}  // namespace

void DiskAllowance::set_counting_start(TimeUs time_us) {
  counting_start_us = time_us;
  if (time_us < wakeup_us && wakeup_us.exchange(0) != 0) ::sem_post(&wakeup);
}

DiskWatchdog::DiskWatchdog(DiskAllowance& allowance, FreeSpace& free_space, RootLister list_roots)
    : allowance_(allowance),
      free_space_(free_space),
      list_roots_(std::move(list_roots)),
      change_event_(::eventfd(0, EFD_NONBLOCK)),
      thread_([this](const std::stop_token& token) { watch_allowance(token); }) {}

bool DiskWatchdog::should_freeze_tasks() const {
  eventfd_t change_count = 0;
  ::eventfd_read(change_event_.get(), &change_count);
  return is_exhausted_;
}

void DiskWatchdog::watch_allowance(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] { ::sem_post(&allowance_.wakeup); });
  ThreadPriority priority;
  while (!stop_token.stop_requested()) {
    const TimeUs now_us = get_time_us();
    const TimeUs measured_at_us = allowance_.measured_at_us;
    if (write_count_ && measured_at_us > write_count_->started_at_us) write_count_.reset();
    if (is_exhausted_ ? measured_at_us > exhausted_at_us_ : is_allowance_exhausted(now_us)) {
      is_exhausted_ = !is_exhausted_;
      exhausted_at_us_ = now_us;
      write_count_.reset();
      ::eventfd_write(change_event_.get(), 1);
    }
    priority.update_priority();
    wait_for_next_check();
  }
}

bool DiskWatchdog::is_allowance_exhausted(TimeUs now_us) {
  if (!write_count_ && now_us >= allowance_.counting_start_us) write_count_ = WriteCount{.started_at_us = now_us};
  if (write_count_) {
    if (now_us >= write_count_->update_due_us) update_write_count(*write_count_);
    if (write_count_->written_bytes > allowance_.max_written_bytes) return true;
  }
  return now_us >= allowance_.renewal_due_us + kRenewalGraceUs &&
         free_space_.measure_bytes() < allowance_.min_free_bytes;
}

void DiskWatchdog::update_write_count(WriteCount& count) const {
  const std::vector<pid_t> roots = list_roots_();
  for (const pid_t root : roots) {
    // The sum is too low if a child is reaped while the tree is read, so only a new maximum counts.
    const uint64_t tree_bytes = read_written_bytes(list_process_trees({root}));
    uint64_t& max_bytes = count.max_bytes_by_root.try_emplace(root, tree_bytes).first->second;
    if (tree_bytes > max_bytes) count.written_bytes += tree_bytes - std::exchange(max_bytes, tree_bytes);
  }
  const uint64_t remaining_bytes =
      std::max<uint64_t>(allowance_.max_written_bytes, count.written_bytes) - count.written_bytes;
  const auto fill_time_us = static_cast<TimeUs>(remaining_bytes / kWriteBytesPerUs / std::max<size_t>(roots.size(), 1));
  count.update_due_us = get_time_us() + std::max(fill_time_us, kMinCountIntervalUs);
}

void DiskWatchdog::wait_for_next_check() {
  const TimeUs now_us = get_time_us();
  TimeUs wakeup_us = now_us + kOverdueIntervalUs;
  if (!is_exhausted_) {
    wakeup_us = std::clamp(allowance_.renewal_due_us + kRenewalGraceUs, wakeup_us, now_us + kRenewalGraceUs);
    // set_counting_start uses the opposite order, so one of the two sees the other's value.
    allowance_.wakeup_us = wakeup_us;
    wakeup_us = std::min(wakeup_us, write_count_ ? write_count_->update_due_us : allowance_.counting_start_us.load());
    allowance_.wakeup_us = wakeup_us;
  }
  const TimeUs deadline_us = read_clock_us(CLOCK_MONOTONIC) + std::max<TimeUs>(wakeup_us - now_us, 0);
  const timespec deadline{deadline_us / kSecond, deadline_us % kSecond * 1000};
  ::sem_clockwait(&allowance_.wakeup, CLOCK_MONOTONIC, &deadline);
}

}  // namespace handoff::worker
