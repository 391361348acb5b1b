// Protects the disk limit while the worker is stopped, hangs, or is late with a measurement. See
// journal/disk-limit.md.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "store/free_space.h"

namespace handoff::worker {

// Twice the rate at which one task can fill the page cache.
inline constexpr uint64_t kWriteBytesPerUs = 8000;

// What the tasks may write without a new measurement. The worker renews it in shared memory. It has no lock, so that
// the watchdog never waits for the worker.
struct DiskAllowance {
  DiskAllowance() { ::sem_init(&wakeup, /*pshared=*/1, 0); }

  // Also wakes the watchdog if it would sleep past `time_us`.
  void set_counting_start(TimeUs time_us);

  std::atomic<TimeUs> measured_at_us = 0;  // Every sandbox has a complete measurement that started at or after it.

  // From `counting_start_us` on, the tasks may write `max_written_bytes`, by the I/O counters of their processes.
  std::atomic<TimeUs> counting_start_us = INT64_MAX;
  std::atomic<uint64_t> max_written_bytes = 0;

  // Those counters miss tmpfs and fallocate(2). So once the renewal is long overdue, the file system must also have
  // `min_free_bytes`. That is no earlier, because other programs change its free space.
  std::atomic<TimeUs> renewal_due_us = 0;
  std::atomic<uint64_t> min_free_bytes = 0;

  std::atomic<TimeUs> wakeup_us = 0;  // Of the watchdog.
  sem_t wakeup;
};

// Runs in the supervisor, on a thread of its own, so that a file system that hangs does not delay the lease.
class DiskWatchdog {
 public:
  // Returns processes of which none descends from another, and whose trees contain the tasks.
  using RootLister = std::function<std::vector<pid_t>()>;

  DiskWatchdog(DiskAllowance& allowance, FreeSpace& free_space, RootLister list_roots);

  // True from when the allowance is used up until every sandbox has been measured again. Clears the descriptor.
  bool should_freeze_tasks() const;
  // Becomes readable when should_freeze_tasks() changes.
  int get_descriptor() const { return change_event_.get(); }

 private:
  struct WriteCount {
    TimeUs started_at_us = 0;
    TimeUs update_due_us = 0;
    uint64_t written_bytes = 0;                   // Since `started_at_us`.
    std::map<pid_t, uint64_t> max_bytes_by_root;  // The highest sum of the counters in each tree.
  };

  void watch_allowance(const std::stop_token& stop_token);
  bool is_allowance_exhausted(TimeUs now_us);
  void update_write_count(WriteCount& count) const;
  void wait_for_next_check();

  DiskAllowance& allowance_;
  FreeSpace& free_space_;
  const RootLister list_roots_;
  const FileDescriptor change_event_;
  std::optional<WriteCount> write_count_;  // Only `thread_` uses it and `exhausted_at_us_`.
  TimeUs exhausted_at_us_ = 0;
  std::atomic<bool> is_exhausted_ = false;
  std::jthread thread_;
};

}  // namespace handoff::worker
