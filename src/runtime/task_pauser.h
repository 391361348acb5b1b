// Pauses and resumes processes so that they do not notice. See journal/bug-tasks-observe-the-pause.md.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "runtime/process_tree.h"
#include "runtime/thread_state.h"

namespace handoff::worker {

// A parent that runs can see its child stopped, so parents stop first and resume last. A signal makes a blocked write
// return a short count, so a writer to a pipe or a Unix socket gets none while it makes no progress. Not thread-safe.
class TaskPauser {
 public:
  // `on_short_write` receives a process that had to be stopped in a write or a read, which has then returned a short
  // count.
  TaskPauser(std::function<ProcessSet()> list_processes, std::function<void(pid_t)> on_short_write)
      : list_processes_(std::move(list_processes)), on_short_write_(std::move(on_short_write)) {}

  // Both are to be called periodically, for as long as the tasks are to stay in that state.
  // After `timeout_us`, the processes that still run are stopped in any order.
  void pause_tasks(TimeUs timeout_us);
  void resume_tasks();

 private:
  enum class Phase : uint8_t { kRunning, kBlocked, kSignaled, kStopped };

  struct Process {
    pid_t parent = 0;
    Phase phase = Phase::kRunning;
    TimeUs blocked_at_us = 0;
    TimeUs cpu_time_us = 0;      // At that time.
    ThreadStates awake_threads;  // In kRunning: each as first seen since it last slept.
    int progress_count = 0;      // How often it has left kBlocked after all processes had been paused.
    ThreadStates threads;        // In kBlocked, and in kSignaled from before the signal if it can write to a stream.
  };

  // Returns the known processes, each before its descendants.
  std::vector<pid_t> sort_processes() const;
  void update_processes();
  // Reaches the processes that a listing misses because they fork and exit quickly, or for lack of descriptors.
  void stop_groups();
  // Returns whether any process has changed its phase or has yet to.
  bool advance_processes(bool is_overdue);
  void advance_running_process(pid_t id, Process& process, bool is_overdue);
  void check_blocked_process(pid_t id, Process& process) const;
  void check_signaled_process(pid_t id, Process& process);
  static bool may_be_in_write(Process& process);
  bool can_stay_blocked(pid_t id, const Process& process) const;

  const std::function<ProcessSet()> list_processes_;
  const std::function<void(pid_t)> on_short_write_;
  std::map<pid_t, Process> processes_;
  ProcessSet stopped_groups_;
  bool is_paused_ = false;          // A call of pause_tasks has returned since the last resume.
  std::vector<pid_t> resumed_ids_;  // Descendants first.
  TimeUs resumed_at_us_ = 0;
};

}  // namespace handoff::worker
