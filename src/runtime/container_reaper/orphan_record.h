// What the reaper inside a container tells the worker. Both are from one build, so the layout needs no version.
#pragma once

#include <cstdint>

namespace handoff::worker {

// Relative to the working directory. The file is a sequence of OrphanRecord.
inline constexpr char kOrphanRecordsPath[] = ".handoff/orphans";

// A process that has outlived the command, and has then ended with a nonzero status.
struct OrphanRecord {
  int32_t process = 0;  // In the container's PID namespace.
  int32_t wait_status = 0;
  int64_t delay_ms = 0;         // From the command's exit to its own.
  int64_t command_exit_ns = 0;  // On CLOCK_REALTIME, like the times of files.
  uint8_t writes_output = 0;    // Meanwhile, it or a descendant had a file of out/ open, other than as its stderr.
  // The rest is from the time of the command's exit.
  uint8_t is_known = 0;           // /proc has shown its descriptors, or it has become an orphan later.
  uint8_t reads_pipe = 0;         // Its stdin is a pipe.
  uint8_t feeds_unread_pipe = 0;  // Its stdout is a pipe that is neither a log nor, then or later, an orphan's stdin.
};

}  // namespace handoff::worker
