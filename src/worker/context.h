// The state that the parts of the worker's state machine share.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <vector>

#include "worker/config.h"
#include "worker/effects.h"

namespace handoff::worker {

// A frame costs the scheduler more than the report in it.
inline constexpr TimeUs kReportIntervalUs = 12 * kMillisecond;

inline constexpr TimeUs kNever = std::numeric_limits<TimeUs>::max();

inline uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left > right ? left - right : 0; }

struct DiskUsage {
  uint64_t stored_bytes = 0;     // Replicas, downloads at their full size, and sandboxes.
  uint64_t releasing_bytes = 0;  // The part of stored_bytes that is being deleted.
  uint64_t overdue_bytes = 0;    // The part of releasing_bytes whose deletes fail or hang.
  uint64_t reserved_bytes = 0;   // What attempts have reserved and not written yet.
  uint64_t hinted_bytes = 0;     // The part of reserved_bytes that `disk` hints have requested.
  uint64_t overrun_bytes = 0;    // What attempts that may still succeed have written beyond their reservations.

  uint64_t get_retained_bytes() const { return stored_bytes - releasing_bytes; }
};

enum class JobDirectoryState : uint8_t { kInUse, kDropped, kRemoving, kRemovingThenInUse };

struct Context {
  // Returns a message that is sent once the session is ready. Welcome discards the earlier ones.
  pb::WorkerMessage* add_report() { return reports.add_messages(); }

  bool has_disk_space(uint64_t size_bytes) const {
    return size_bytes == 0 || disk.stored_bytes + disk.reserved_bytes + size_bytes <= config.disk_limit_bytes;
  }
  // The scheduler's reservations exceed the limit while deletes are pending, and after an attempt has written more
  // than was reserved for it. It learns of the latter only when that attempt ends.
  bool may_gain_disk_space() const { return disk.releasing_bytes > disk.overdue_bytes || admitted_attempt_count > 0; }

  bool is_removing_directory(JobId job) const {
    const auto entry = jobs.find(job);
    return entry != jobs.end() && entry->second >= JobDirectoryState::kRemoving;
  }

  Config config;
  TimeUs now_us = 0;
  TimeUs leased_time_us = 0;  // A clock that stops while tasks are frozen.
  DiskUsage disk;
  uint32_t admitted_attempt_count = 0;  // From PrepareAttempt until acknowledged and without a sandbox.
  std::map<JobId, JobDirectoryState> jobs;
  std::vector<Effect> effects;
  pb::WorkerFrame reports;
  bool has_urgent_report = false;  // `reports` must not wait for kReportIntervalUs.
};

// Returns the space that covers an attempt's growth until its next measurement and its kill.
inline uint64_t compute_growth_margin(uint64_t growth_bytes, uint64_t limit_bytes) {
  return std::min(4 * growth_bytes, limit_bytes / 4);
}

}  // namespace handoff::worker
