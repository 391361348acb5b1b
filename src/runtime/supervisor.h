// The process that enforces the lease when the worker hangs and kills the tasks when it dies. See
// journal/supervisor.md.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "runtime/disk_watchdog.h"
#include "runtime/foreign_processes.h"
#include "runtime/process_tag.h"
#include "runtime/process_tree.h"

namespace handoff::worker {

// The worker's handle of its supervisor, with which it shares the lease deadline and a table of task sessions. If one
// of the two processes dies, the kernel sends SIGCONT to the other, which may have been stopped.
class Supervisor {
 public:
  // Runs once after the worker has ended: in the supervisor, without its descriptors, or in the worker if the
  // supervisor has died first. `are_tasks_gone` is false if a process has outlasted SIGKILL.
  using ExitHandler = std::function<void(bool are_tasks_gone)>;

  // Forks, so the process must have only one thread. The supervisor keeps the inherited descriptors, and with them the
  // directory lock, until it has killed the tasks. It has a slot for each of `task_count` concurrent tasks, and one
  // for the build of a container image.
  static absl::StatusOr<std::unique_ptr<Supervisor>> start(size_t task_count, const ProcessTags& tags,
                                                           FreeSpace& free_space, ExitHandler on_exit);

  // Kills the tasks that an earlier worker has left because it died together with its supervisor.
  static void kill_abandoned_tasks(const ProcessTags& tags);

  // Waits until the supervisor has killed the tasks and exited.
  ~Supervisor();

  // Tasks are frozen whenever get_time_us() >= deadline_us. Thread-safe.
  void set_deadline(TimeUs deadline_us);
  bool has_lease() const { return get_time_us() < shared_->deadline_us; }
  // They are also frozen while the worker fails to renew this, once they have used it up.
  DiskAllowance& get_disk_allowance() const { return shared_->disk_allowance; }
  bool are_tasks_frozen() const { return !has_lease() || shared_->is_frozen; }
  bool were_tasks_frozen_since(TimeUs time_us) const { return shared_->frozen_at_us >= time_us; }

  // Whether the supervisor has received SIGTERM, SIGINT or SIGHUP at or after `time_us`. It is in a session of its own,
  // so the signal has probably gone to every process. Thread-safe.
  bool was_signaled_since(TimeUs time_us) const;

  // A task's first process stores its id in a slot and then checks has_lease(), before it runs the command. 0: free.
  std::span<std::atomic<pid_t>> get_slots() const { return slots_; }

  // Whether the supervisor has killed the slot's task because a pause has cut a write short. Clears the flag.
  bool take_short_write(size_t slot_index) const { return short_writes_[slot_index].exchange(false); }

  // The kernel sends SIGKILL to the owner (F_SETOWN) of these sockets when the supervisor dies, with or without the
  // worker.
  std::span<const FileDescriptor> get_kill_sockets(size_t slot_index) const {
    return std::span(kill_sockets_).subspan(kKillSocketsPerSlot * slot_index, kKillSocketsPerSlot);
  }

  const ProcessTags& get_tags() const { return tags_; }
  const ForeignProcesses& get_foreign_processes() const { return foreign_processes_; }
  pid_t get_process_id() const { return process_id_; }
  // Becomes readable if the supervisor dies.
  int get_descriptor() const { return socket_.get(); }

 private:
  // In shared memory, followed by `slots_` and `short_writes_`.
  struct SharedState {
    std::atomic<TimeUs> deadline_us = 0;
    std::atomic<bool> is_frozen = false;
    std::atomic<TimeUs> frozen_at_us = INT64_MIN;  // The last time at which they were.
    std::atomic<TimeUs> signaled_at_us = INT64_MIN;
    DiskAllowance disk_allowance;
  };

  // Both ends of a pair that the two processes hold, and one end of a pair whose other end only the supervisor holds.
  static constexpr size_t kKillSocketsPerSlot = 3;

  Supervisor(const ProcessTags& tags, ExitHandler on_exit) : tags_(tags), on_exit_(std::move(on_exit)) {}
  [[noreturn]] void supervise(int socket, FreeSpace& free_space);
  // Returns when the worker has closed `socket`.
  void enforce_lease(int socket, const DiskWatchdog& watchdog);
  // Takes the pending signals of the signalfd `signals`.
  void record_signals(int signals);
  ProcessSet list_sessions() const;
  // Returns the tasks' first processes and their orphans. Thread-safe.
  std::vector<pid_t> list_task_roots() const;
  // Gives each process group that a task has created a pair of kill sockets, and closes those of the ended groups.
  void update_group_sockets();
  ProcessSet list_task_processes() const;
  // `is_urgent` skips the scan of all processes of the machine, which takes milliseconds.
  ProcessSet list_pausable_processes(bool is_urgent) const;
  void kill_after_short_write(pid_t process) const;
  // Returns whether they are gone.
  bool kill_tasks() const;

  const ProcessTags tags_;
  const ExitHandler on_exit_;
  pid_t worker_ = 0;
  ForeignProcesses foreign_processes_;
  std::span<std::byte> shared_memory_;
  SharedState* shared_ = nullptr;
  std::span<std::atomic<pid_t>> slots_;
  std::span<std::atomic<bool>> short_writes_;
  std::vector<FileDescriptor> kill_sockets_;
  std::map<pid_t, std::vector<FileDescriptor>> group_sockets_;  // Only in the supervisor.
  FileDescriptor socket_;
  FileDescriptor status_file_;  // The supervisor's /proc/PID/status.
  pid_t process_id_ = 0;
};

}  // namespace handoff::worker
