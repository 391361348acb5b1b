// Copies a command's stdout and stderr from pipes to its log files. A command that had the files themselves would
// truncate them with `> /dev/stderr`. See journal/bug-dev-stderr-truncates-logs.md.
#pragma once

#include <absl/types/span.h>

#include <memory>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "runtime/process_launcher.h"

namespace handoff::worker {

// Not thread-safe.
class LogRelay {
 public:
  // Puts pipes into `command.log_descriptors`, except for the logs of `file_log_mask`, which must be set already.
  static absl::StatusOr<std::unique_ptr<LogRelay>> start(const Supervisor& supervisor, Command& command,
                                                         uint32_t file_log_mask);
  ~LogRelay() { stop_thread(); }

  // The OpenFile::target of the pipes.
  std::set<std::string> list_pipe_targets() const;

  // Copies the rest, once the command's processes are gone. Returns the first error, from which on the logs lack bytes.
  absl::Status finish_logs();

  // Whether a full pipe may have rejected a write: it had O_NONBLOCK then, or its log is shorter than in an earlier
  // attempt. `earlier_log_bytes` is that of pb::Assign. Only after finish_logs.
  bool may_have_rejected_write(absl::Span<const uint64_t> earlier_log_bytes) const;

 private:
  struct Stream {
    size_t log_index = 0;  // 0 for stdout, and 1 for stderr.
    std::string path;
    FileDescriptor reader;
    FileDescriptor writer;
    uint64_t copied_bytes = 0;
    bool was_full = false;
    bool was_full_and_nonblocking = false;
  };

  explicit LogRelay(const Supervisor& supervisor) : supervisor_(supervisor) {}
  void relay_streams(const std::stop_token& stop_token);
  // Copies what the pipe holds now.
  void copy_pending_bytes(Stream& stream);
  void stop_thread();

  const Supervisor& supervisor_;
  std::vector<Stream> streams_;
  FileDescriptor stop_event_;
  absl::Status status_;
  std::jthread thread_;
};

}  // namespace handoff::worker
