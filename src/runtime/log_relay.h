// Copies a command's stdout and stderr from pipes to its log files. A command that had the files themselves would
// truncate them with `> /dev/stderr`. See journal/bug-dev-stderr-truncates-logs.md.
#pragma once

#include <array>
#include <memory>
#include <set>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "runtime/process_launcher.h"

namespace handoff::worker {

// Not thread-safe.
class LogRelay {
 public:
  // Sets `command.log_descriptors`.
  static absl::StatusOr<std::unique_ptr<LogRelay>> start(const Supervisor& supervisor, Command& command);
  ~LogRelay() { stop_thread(); }

  // The OpenFile::target of both pipes.
  std::set<std::string> list_pipe_targets() const;

  // Copies the rest, once the command's processes are gone. Returns the first error, from which on the logs lack bytes.
  absl::Status finish_logs();

 private:
  struct Stream {
    std::string path;
    FileDescriptor reader;
    FileDescriptor writer;
  };

  explicit LogRelay(const Supervisor& supervisor) : supervisor_(supervisor) {}
  void relay_streams(const std::stop_token& stop_token);
  // Copies what the pipe holds now.
  void copy_pending_bytes(const Stream& stream);
  void stop_thread();

  const Supervisor& supervisor_;
  std::array<Stream, 2> streams_;
  FileDescriptor stop_event_;
  absl::Status status_;
  std::jthread thread_;
};

}  // namespace handoff::worker
