// Copies a command's stdout and stderr from pipes to its log files. A command that had the files themselves would
// truncate them with `> /dev/stderr`. See journal/bug-dev-stderr-truncates-logs.md.
#pragma once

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

  // Whether a pipe with O_NONBLOCK may have been full, so that a write has failed. Only after finish_logs.
  bool may_have_rejected_write() const;

 private:
  struct Stream {
    std::string path;
    FileDescriptor reader;
    FileDescriptor writer;
    bool was_nonblocking = false;
    bool may_have_been_full = false;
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
