// Keeps a directory that cannot be deleted, such as a sandbox with a container's root-owned files, from blocking the
// worker. See journal/bug-undeletable-sandbox.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>

#include "base/clock.h"
#include "base/status.h"

namespace handoff::worker {

// Thread-safe. The calls block on the disk unless they say otherwise.
class UndeletableDirectories {
 public:
  explicit UndeletableDirectories(const std::filesystem::path& worker_directory)
      : path_(worker_directory / "undeletable-sandboxes") {}

  // Calls `remove`, which removes `path` and accepts its absence. If that fails, and `first_call_us` is some seconds
  // ago, moves `path` out of the worker's jobs and calls it again.
  absl::Status remove_or_move(const std::string& path, TimeUs first_call_us,
                              const std::function<absl::Status()>& remove);

  // Tries to delete the moved directories, also those of earlier workers. To be called periodically.
  void retry_removal();

  // The readable files that are left. No I/O.
  uint64_t get_size() const { return size_bytes_; }

 private:
  // Requires the mutex.
  void measure_size();

  const std::filesystem::path path_;
  std::mutex mutex_;
  TimeUs next_retry_us_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
};

}  // namespace handoff::worker
