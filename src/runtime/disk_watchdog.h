// Protects the disk limit while the worker is stopped, hangs, or is behind with its measurements. See
// journal/disk-limit.md.
#pragma once

#include <atomic>
#include <thread>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "store/free_space.h"

namespace handoff::worker {

// The worker renews this in shared memory before each wait for its next disk measurement.
struct DiskAllowance {
  std::atomic<TimeUs> renewal_due_us = 0;
  std::atomic<uint64_t> min_free_bytes = 0;  // Of the file system. Above it, the tasks are within the limit.
};

// Runs in the supervisor, on a thread of its own, so that a file system that hangs does not delay the lease.
class DiskWatchdog {
 public:
  DiskWatchdog(const DiskAllowance& allowance, FreeSpace& free_space);

  // Whether the renewal is overdue and the allowance is used up. Clears the descriptor.
  bool should_freeze_tasks() const;
  // Becomes readable when should_freeze_tasks() changes.
  int get_descriptor() const { return change_event_.get(); }

 private:
  void watch_allowance(const std::stop_token& stop_token, const DiskAllowance& allowance, FreeSpace& free_space);

  const FileDescriptor change_event_;
  std::atomic<bool> is_exhausted_ = false;
  std::jthread thread_;
};

}  // namespace handoff::worker
