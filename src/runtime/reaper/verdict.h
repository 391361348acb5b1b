// The rule for the processes that a successful command leaves: all must exit with code 0 within `background_timeout`.
// The worker applies it to its own children, and the reaper program inside a wrapper. See journal/one-reaper.md.
#pragma once

#include <optional>
#include <span>

#include "runtime/reaper/processes.h"

namespace handoff::reaper {

// The keys `background` and `background_timeout` of a task.
struct BackgroundPolicy {
  bool kills_processes = false;
  bool ignores_exits = false;
  uint64_t timeout_ms = 0;  // 0: 10 minutes, or the command's run time if that is longer.
};

struct Verdict {
  enum class Kind : uint8_t {
    kSucceeded,
    kProcessFailed,
    kTimedOut,
    kCancelled,
    // A process has died of SIGPIPE beside a background job, and the files of out/ are untouched. That is a failure if
    // the attempt delivers anything else: a put, its logs, or the absence of an optional output.
    kBackgroundPipeBroken,
  };

  Kind kind = Kind::kSucceeded;
  bool has_termination_signal = false;  // SIGTERM, SIGINT or SIGHUP has reached a process, for whatever reason.
  int process = 0;                      // Of a process that has failed: its local id and its wait status.
  int wait_status = 0;
  ProcessNames process_names;  // The processes at the last inspection.
};

// The process that has adopted what a command has left. It must not reap an orphan between the command's exit and the
// first call of wait_for_event, because only a zombie shows why it has ended.
class Subreaper {
 public:
  struct Event {
    enum class Kind : uint8_t {
      kExited,     // An orphan has been reaped. One with status 0 need not be reported.
      kWaited,     // About kPollIntervalUs or less have passed.
      kPaused,     // Likewise, but the task has been paused meanwhile.
      kFinished,   // No orphan remains.
      kCancelled,  // The attempt has been killed.
    };

    Kind kind = Kind::kWaited;
    int process = 0;  // With kExited: the local id and the wait status.
    int wait_status = 0;
  };

  static constexpr int64_t kPollIntervalUs = 50'000;

  // Stores the ids in /proc of the orphans, zombies included, as far as they fit. Returns the number of all orphans, or
  // nothing without /proc.
  virtual std::optional<size_t> list_orphans(std::span<int> processes) = 0;
  virtual Event wait_for_event() = 0;

 protected:
  ~Subreaper() = default;
};

struct TaskPaths {
  const char* output_directory = nullptr;
  const char* background_list = nullptr;    // Receives the ProcessNames once a second, for `handoff status`.
  std::array<uint64_t, 2> log_inodes = {};  // Of the command's stdout and stderr, which a wrapper may make pipes.
};

// To be called right after a command has exited with code 0 and has left processes. Returns once they have ended or the
// verdict is a failure. The caller then kills those that remain.
Verdict wait_for_orphans(Subreaper& subreaper, const BackgroundPolicy& policy, int64_t command_run_time_us,
                         const TaskPaths& paths);

// Returns the exit code that a shell reports for a wait status.
int get_shell_exit_code(int wait_status);

}  // namespace handoff::reaper
