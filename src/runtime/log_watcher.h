// Detects that a command has opened one of its log files again for writing, as `> /dev/stderr` does, which truncates
// it. See journal/bug-dev-stderr-truncates-logs.md.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/process_launcher.h"
#include "runtime/task_error.h"

namespace handoff::worker {

// Thread-safe.
class LogWatcher {
 public:
  // The log files of one command. Not thread-safe, and must not outlive the LogWatcher.
  class Watch {
   public:
    explicit Watch(int inotify_descriptor) : inotify_descriptor_(inotify_descriptor) {}
    ~Watch() { remove_watches(); }

    // Returns an error if a log was opened again for writing. To be called once the command's processes are gone.
    std::optional<TaskError> find_reopened_log();

   private:
    friend class LogWatcher;

    // Returns the descriptor number of a log that was reopened, if any.
    std::optional<int> remove_watches();

    const int inotify_descriptor_;
    // These stay open, so that IN_CLOSE_WRITE can come only from another open file description.
    std::array<FileDescriptor, 2> files_;
    std::vector<int> watch_descriptors_;
  };

  // Creates the log files and sets `command.log_descriptors`.
  absl::StatusOr<std::unique_ptr<Watch>> watch_logs(Command& command);

 private:
  std::mutex mutex_;
  FileDescriptor inotify_;  // Shared and created on first use, because a user has only 128 instances by default.
};

}  // namespace handoff::worker
