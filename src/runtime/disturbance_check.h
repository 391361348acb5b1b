// Finds the events that make an attempt's result untrustworthy whatever its exit code, because many programs exit with
// code 0 after a failed write or on SIGTERM. See journal/bug-disturbed-attempt-saved.md.
#pragma once

#include <atomic>

#include "runtime/sandbox.h"
#include "store/writeback.h"

namespace handoff::worker {

// Thread-safe. The outcomes that it sets use no retry, and the scheduler bounds their number for each task.
class DisturbanceCheck {
 public:
  DisturbanceCheck(const Supervisor& supervisor, FreeSpace& free_space, FileDescriptor worker_directory, bool skip_sync)
      : supervisor_(supervisor),
        free_space_(free_space),
        skip_sync_(skip_sync),
        writeback_(std::move(worker_directory)) {}

  // The worker has received a signal to exit, so one for its other processes may follow.
  void record_worker_signal() { worker_signaled_at_us_ = get_time_us(); }

  // Replaces the outcome if the file system was full, or if the supervisor has received a termination signal, as every
  // process does from scancel(1) or a shutdown. To be called as soon as the attempt's processes are gone.
  // `has_terminated_process` says that such a signal has ended one of them.
  void check_exit(Sandbox& sandbox, bool has_terminated_process, pb::AttemptExit& exit) const;

  // Turns a failure into DISK_FULL if the file system has been full since shortly before the attempt.
  void excuse_by_full_disk(const Sandbox& sandbox, pb::AttemptExit& exit) const;

  // Whether check_writeback needs a sync of the file system that has started after the command's exit.
  bool needs_sync(const Sandbox& sandbox) const;
  void sync_file_system(TimeUs time_us) { writeback_.sync_file_system(time_us); }

  // Returns an error if the disk may have lost bytes that the attempt or the worker has then read. To be called after
  // the last read. InputLinker::check_links covers the linked inputs.
  absl::Status check_writeback(const Sandbox& sandbox) const;

  // Returns an error if the file system has been shut down or has turned read-only, which explains any failure.
  static absl::Status probe_file_system(const Sandbox& sandbox);

 private:
  const Supervisor& supervisor_;
  FreeSpace& free_space_;
  const bool skip_sync_;
  FileSystemWriteback writeback_;
  std::atomic<TimeUs> worker_signaled_at_us_ = INT64_MIN;
};

}  // namespace handoff::worker
