// Runs the commands of tasks, each in a session of its own.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/process_tree.h"
#include "runtime/supervisor.h"

namespace handoff::worker {

struct Command {
  std::vector<std::string> program_paths;  // Tried in order.
  std::vector<const char*> arguments;      // Null-terminated, as is the environment.
  std::vector<const char*> environment;
  std::string working_directory;
  std::string stdout_path;
  std::string stderr_path;
  std::optional<std::array<int, 2>> log_descriptors;  // Stdout and stderr, instead of those files.
  std::vector<int> namespace_descriptors;             // Entered in order, with setns(2). The mount namespace is last.
};

struct ProcessExit {
  int setup_error = 0;  // An errno: the process or its descriptors could not be created.
  int exec_error = 0;   // An errno: no program path could be executed.
  int exit_code = 0;
  int signal_number = 0;
  bool may_have_left_processes = true;  // Without its session, its tag and its working directory.
  bool has_short_write = false;         // See Supervisor::take_short_write.
  pid_t unkillable_process = 0;         // One of another user that has outlived the run, or 0.
  TimeUs cpu_time_us = 0;
  uint64_t max_resident_bytes = 0;  // Of one process, with mapped files. 0: no more than the worker's own.
};

// Lets other threads observe and kill one run of a command.
class ProcessHandle {
 public:
  // Also works before the run has started.
  void kill_processes();
  bool is_killed() const { return is_killed_; }
  // Returns is_killed(), once that is true or the timeout has passed.
  bool wait_for_kill(TimeUs timeout_us);
  // Returns once the program has been executed or has failed to start, or the timeout has passed.
  void wait_for_start(TimeUs timeout_us);
  // Until its execve, the first process shares the worker's address space.
  bool has_started() {
    const std::lock_guard lock(mutex_);
    return has_started_;
  }

 private:
  friend class ProcessLauncher;

  std::mutex mutex_;  // Keeps the leader from being reaped, and its id reused, during a kill.
  std::condition_variable changed_;
  bool has_started_ = false;
  std::atomic<pid_t> leader_ = 0;  // The id of the first process and of its session, or 0. See reap_leader.
  std::atomic<bool> is_killed_ = false;
};

// Makes this process a child subreaper. Thread-safe. There is at most one instance, and the main thread has no other
// children than orphans, the supervisor and ForeignProcesses. Signal handlers must not be installed, because a child
// shares the memory of the process until it executes its program.
class ProcessLauncher {
 public:
  // Tasks get `descriptor_limit` as their RLIMIT_NOFILE.
  static absl::StatusOr<std::unique_ptr<ProcessLauncher>> create(Supervisor& supervisor, rlimit descriptor_limit);

  // Returns once all processes of the command are dead, or the worker is not permitted to kill the rest. If the first
  // one exits with code 0 and leaves others, they are killed only after `wait_for_background` has returned. At most as
  // many calls may run at once as the supervisor has slots. The calling thread must live as long as the command.
  ProcessExit run_command(const Command& command, ProcessHandle& handle,
                          const std::function<void()>& wait_for_background);

  // Lists the processes of a run: its first one, even after its exit, the orphans that have its tag, its session, its
  // mount namespace, or a directory or an open file below its working directory, and their descendants. Does not scan
  // /proc.
  ProcessSet list_processes(const ProcessHandle& handle);
  std::vector<pid_t> list_orphans(const ProcessHandle& handle) { return collect_orphans_of(&handle).members; }

  // Reaps the zombie that reserves the session's id, at first the leader, so that a helper such as `tail --pid $$`
  // ends. An orphan reserves that id instead, or if none is left in the session, that of its own session, which then
  // counts as the run's. Only during `wait_for_background`.
  void reap_leader(ProcessHandle& handle);

  // An orphan that fails is reaped and ignored while the first process runs. From the exit of that process until this
  // call, it stays a zombie among the orphans. Afterwards it is reaped, and its status is recorded.
  void record_orphan_statuses(const ProcessHandle& handle);
  // Returns the nonzero wait statuses that were recorded since the last call. Both only during run_command.
  std::map<pid_t, int> take_orphan_statuses(const ProcessHandle& handle);

  // Reaps orphans that have exited, and kills those without an owner that are older than every running command.
  void collect_orphans() { collect_orphans_of(nullptr); }

  const Supervisor& get_supervisor() const { return supervisor_; }

 private:
  struct ChildContext;
  struct Run {
    ProcessHandle* handle = nullptr;  // Null: the slot is free.
    const Command* command = nullptr;
    TimeUs started_at_us = 0;
    ProcessExit exit;  // Accumulates the usage of the reaped orphans.
    bool records_orphan_statuses = false;
    std::map<pid_t, int> orphan_statuses;
    pid_t session_holder = 0;  // Reserves the id of the session, as a zombie if necessary. 0: the leader.
    bool has_holder_exited = false;
  };
  struct Orphans {
    std::vector<pid_t> members;  // Of the run in question. Empty only if that has no process besides its leader's tree.
    size_t unkillable_count = 0;  // Of the members, if they were to be killed.
    bool has_unknown_processes = false;
  };

  ProcessLauncher(Supervisor& supervisor, rlimit descriptor_limit, FileDescriptor children_file);
  static int run_child(void* argument);
  size_t acquire_slot(const Command& command, ProcessHandle& handle);
  Orphans collect_orphans_of(const ProcessHandle* handle, bool kills_members = false);
  // Returns the orphans of the last scan, whose members cannot be killed.
  Orphans kill_orphans(const ProcessHandle& handle, Orphans orphans);
  // These require the mutex.
  Run& get_run(const ProcessHandle& handle) { return *std::ranges::find(runs_, &handle, &Run::handle); }
  Run* find_owner(pid_t orphan);
  static bool reap_orphan(pid_t orphan, Run* owner);

  Supervisor& supervisor_;
  const rlimit descriptor_limit_;
  const FileDescriptor children_file_;  // Lists the children of the main thread, which adopts the orphans.
  std::mutex mutex_;
  std::vector<Run> runs_;            // By slot index.
  ProcessSet unkillable_processes_;  // Children whose runs have ended.
};

}  // namespace handoff::worker
