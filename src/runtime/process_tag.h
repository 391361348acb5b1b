// Marks the processes of tasks in a way that survives fork, execve, setsid and the death of their parents. See
// journal/supervisor.md.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace handoff::worker {

// A tag is the soft value of this limit, which Linux has not enforced since 2.4.25. It identifies a worker directory
// and one of the supervisor's slots.
inline constexpr auto kTagResource = RLIMIT_LOCKS;

class ProcessTags {
 public:
  // The tags derive from the inode of the directory's lock file. No other live worker has them, and the next worker on
  // that directory has the same.
  explicit ProcessTags(int lock_descriptor);

  // The limit that the first process of a task sets. Setting it fails if the administrator has lowered the hard limit.
  rlimit make_limit(size_t slot_index) const { return {first_tag_ + slot_index, RLIM_INFINITY}; }

  // Returns Hello.lock_id: equal for two workers only if find_slot of one recognizes the tasks of the other.
  uint64_t compute_lock_id() const;
  // Returns the slot index in the tag of the process, if it has one of these tags.
  std::optional<size_t> find_slot(pid_t process) const;

 private:
  uint64_t first_tag_ = 0;
};

}  // namespace handoff::worker
