// Closes files that were written. A network file system reports a failed background write only to the descriptor that
// wrote, at its sync or its close, and FileDescriptor's destructor discards that error.
#pragma once

#include "base/file_descriptor.h"
#include "base/status.h"

namespace handoff {

inline absl::Status close_file(FileDescriptor file) {
  return ::close(file.release()) == 0 ? absl::OkStatus() : make_errno_status(errno, "close");
}

inline absl::Status sync_and_close_file(FileDescriptor file) {
  return ::fsync(file.get()) == 0 ? close_file(std::move(file)) : make_errno_status(errno, "fsync");
}

}  // namespace handoff
