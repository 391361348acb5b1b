// Detects failed writebacks. Linux then marks the pages clean, so the file reads as zeros or old bytes once they have
// left memory. It reports an error to each descriptor that was open before its first report, and to no later one.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace handoff::worker {

// Takes the file's error, if it has one, without starting or awaiting any I/O. The result has no error number, because
// ENOSPC would stand for a full file system. `name` is for the message.
absl::Status take_writeback_error(int descriptor, const std::string& name);

// Likewise for `path` and the regular files below it that `includes_file` accepts. Follows no link below `path`, and
// enters no mount.
absl::Status take_writeback_errors(const std::string& path,
                                   const std::function<bool(const struct stat&)>& includes_file = nullptr);

// The errors of a whole file system, which include those of deleted files. Thread-safe.
class FileSystemWriteback {
 public:
  explicit FileSystemWriteback(FileDescriptor directory) : directory_(std::move(directory)) {}

  // Calls syncfs(2), which alone reports these errors, unless a call has started since `time_us`.
  void sync_file_system(TimeUs time_us);

  // Returns the last error if a sync has reported it at or after `time_us`. Does not block.
  absl::Status find_error_since(TimeUs time_us) const;

 private:
  const FileDescriptor directory_;
  std::mutex sync_mutex_;  // Guards `started_at_us_`, and is held during a sync.
  TimeUs started_at_us_ = INT64_MIN;
  std::atomic<int> error_number_ = 0;
  std::atomic<TimeUs> failed_at_us_ = INT64_MIN;
};

// Returns the status for the result of a call that reports writeback errors. A missing or forbidden call is no error.
absl::Status make_writeback_status(int error_number, const std::string& name);

}  // namespace handoff::worker
