// The process that enforces the lease when the worker hangs and kills the tasks when it dies. See
// journal/supervisor.md.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "runtime/process_tag.h"

namespace handoff::worker {

// The worker's handle of its supervisor, with which it shares the lease deadline and a table of task sessions.
class Supervisor {
 public:
  // Forks, so the process must have only one thread. The supervisor keeps the inherited descriptors, and with them the
  // directory lock, until the tasks are dead.
  static absl::StatusOr<std::unique_ptr<Supervisor>> start(size_t slot_count, const ProcessTags& tags);

  // Kills the tasks that an earlier worker has left because it died together with its supervisor.
  static void kill_abandoned_tasks(const ProcessTags& tags);

  // Waits until the supervisor has killed the tasks and exited.
  ~Supervisor();

  // Tasks are frozen whenever get_time_us() >= deadline_us. Thread-safe.
  void set_deadline(TimeUs deadline_us);
  bool has_lease() const { return get_time_us() < deadline_us_->load(); }

  // A task's first process stores its id in a slot and then checks has_lease(), before it runs the command. 0: free.
  std::span<std::atomic<pid_t>> get_slots() const { return slots_; }

  // Both ends of the slot's socket pair. The kernel sends SIGKILL to their owner (F_SETOWN) once the worker and the
  // supervisor have both exited.
  std::span<const FileDescriptor> get_kill_sockets(size_t slot_index) const {
    return std::span(kill_sockets_).subspan(2 * slot_index, 2);
  }

  const ProcessTags& get_tags() const { return tags_; }
  pid_t get_process_id() const { return process_id_; }
  // Becomes readable if the supervisor dies.
  int get_descriptor() const { return socket_.get(); }

 private:
  explicit Supervisor(const ProcessTags& tags) : tags_(tags) {}
  [[noreturn]] void supervise(int socket, pid_t worker) const;
  std::set<pid_t> list_sessions() const;
  // Gives each process group that a task has created a pair of kill sockets, and closes those of the ended groups.
  void update_group_sockets(pid_t worker, std::map<pid_t, std::vector<FileDescriptor>>& group_sockets) const;
  void signal_tasks(int signal_number, pid_t worker) const;

  const ProcessTags tags_;
  std::span<std::byte> shared_memory_;
  std::atomic<TimeUs>* deadline_us_ = nullptr;
  std::span<std::atomic<pid_t>> slots_;
  std::vector<FileDescriptor> kill_sockets_;
  FileDescriptor socket_;
  pid_t process_id_ = 0;
};

}  // namespace handoff::worker
