// The state that the parts of the worker's state machine share.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <vector>

#include "worker/config.h"
#include "worker/effects.h"

namespace handoff::worker {

inline constexpr TimeUs kNever = std::numeric_limits<TimeUs>::max();

inline uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left > right ? left - right : 0; }

struct DiskUsage {
  uint64_t stored_bytes = 0;     // Replicas, downloads at their full size, and sandboxes.
  uint64_t releasing_bytes = 0;  // The part of stored_bytes that is being deleted.
  uint64_t reserved_bytes = 0;   // What attempts have reserved and not written yet.
};

enum class JobDirectoryState : uint8_t { kInUse, kDropped, kRemoving, kRemovingThenInUse };

struct Context {
  // Returns a message that is sent once the session is ready. Welcome discards the earlier ones.
  pb::WorkerMessage* add_report() { return reports.add_messages(); }

  // Whether pending deletes must finish before `size_bytes` more are written.
  bool must_wait_for_deletes(uint64_t size_bytes) const {
    return disk.releasing_bytes > 0 && disk.stored_bytes + disk.reserved_bytes + size_bytes > config.disk_limit_bytes;
  }

  bool is_removing_directory(JobId job) const {
    const auto entry = jobs.find(job);
    return entry != jobs.end() && entry->second >= JobDirectoryState::kRemoving;
  }

  Config config;
  TimeUs now_us = 0;
  TimeUs leased_time_us = 0;  // A clock that stands still while tasks are frozen.
  DiskUsage disk;
  std::map<JobId, JobDirectoryState> jobs;
  std::vector<Effect> effects;
  pb::WorkerFrame reports;
};

}  // namespace handoff::worker
