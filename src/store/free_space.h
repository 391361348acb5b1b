// Observes the free space of the file system, which other programs share with the worker. An exhausted quota
// counts as a full file system.
#pragma once

#include <atomic>
#include <string>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace handoff::worker {

// Thread-safe.
class FreeSpace {
 public:
  explicit FreeSpace(std::string path);

  // Returns the bytes that an unprivileged process can still write, or UINT64_MAX if that is unknown. To be called
  // periodically, and before every delete, which would otherwise hide that the file system was full.
  uint64_t measure_bytes();

  // Returns the size of the file system, or 0 if that is unknown.
  uint64_t measure_total_bytes() const;

  // For frequent deletes: skips the measurement while writes cannot yet have used up the last measured free space.
  void measure_before_delete();

  // Whether a measurement at or after `time_us` has found the file system full.
  bool was_full_since(TimeUs time_us) const { return full_at_us_ >= time_us; }
  // Likewise, but the blocks that ext4 reserves for root count as free if this process is root.
  bool was_exhausted_since(TimeUs time_us) const { return exhausted_at_us_ >= time_us; }

 private:
  const std::string path_;
  const FileDescriptor directory_;
  std::atomic<TimeUs> full_at_us_ = INT64_MIN;
  std::atomic<TimeUs> exhausted_at_us_ = INT64_MIN;
  std::atomic<TimeUs> has_space_until_us_ = INT64_MIN;
};

}  // namespace handoff::worker
