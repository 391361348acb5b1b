// Runs the commands of tasks, each in a session of its own.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/supervisor.h"

namespace handoff::worker {

struct Command {
  std::vector<std::string> program_paths;  // Tried in order.
  std::vector<const char*> arguments;      // Null-terminated, as is the environment.
  std::vector<const char*> environment;
  std::string working_directory;
  std::string stdout_path;
  std::string stderr_path;
};

struct ProcessExit {
  int setup_error = 0;  // An errno: the process or its descriptors could not be created.
  int exec_error = 0;   // An errno: no program path could be executed.
  int exit_code = 0;
  int signal_number = 0;
  bool may_have_left_processes = true;  // Without its session and its tag.
};

// Lets other threads observe and kill one run of a command.
class ProcessHandle {
 public:
  // Also works before the run has started.
  void kill_processes();
  // The id of the first process and of its session, or 0.
  pid_t get_leader() const { return leader_; }

 private:
  friend class ProcessLauncher;

  std::mutex mutex_;  // Keeps the leader from being reaped, and its id reused, during a kill.
  std::atomic<pid_t> leader_ = 0;
  std::atomic<bool> is_killed_ = false;
};

// Makes this process a child subreaper. Thread-safe. There is at most one instance, and the process has no other
// children than its tasks and the supervisor. Signal handlers must not be installed, because a child shares the memory
// of the process until it executes its program.
class ProcessLauncher {
 public:
  // Tasks get `descriptor_limit` as their RLIMIT_NOFILE.
  ProcessLauncher(Supervisor& supervisor, rlimit descriptor_limit);

  // Returns once the command has exited and the processes with its session or its tag are dead. At most as many calls
  // may run at once as the supervisor has slots. The calling thread must live as long as the command.
  ProcessExit run_command(const Command& command, ProcessHandle& handle);

  // Reaps adopted orphans that have exited, and kills those that are older than every running command.
  void collect_orphans() { collect_orphans_of(std::nullopt); }

 private:
  struct ChildContext;
  struct OrphanCounts {
    size_t total_count = 0;
    size_t member_count = 0;  // Of the run that has ended.
  };
  struct EndedRun {
    pid_t session = 0;
    size_t slot_index = 0;
  };

  static int run_child(void* argument);
  size_t acquire_slot();
  // Also kills the orphans of `run`.
  OrphanCounts collect_orphans_of(std::optional<EndedRun> run);

  Supervisor& supervisor_;
  const rlimit descriptor_limit_;
  FileDescriptor children_file_;  // Lists the children of the main thread, which adopts the orphans.
  std::mutex mutex_;
  std::vector<TimeUs> slot_start_times_;  // 0: the slot is free.
};

}  // namespace handoff::worker
