// The processes that a worker has inherited, as from `handoff scheduler & exec handoff worker`. It must not signal
// them.
#pragma once

#include "runtime/process_tree.h"

namespace handoff::worker {

class ForeignProcesses {
 public:
  // Records the present descendants of this process, which must not have started any of its own.
  static ForeignProcesses record_descendants();

  // Whether `process` is one of them or in one of their sessions. A task never is, because it starts a new session.
  bool contains_process(pid_t process) const;

  // Returns `worker` and its descendants, without the foreign ones and their descendants.
  ProcessSet list_own_processes(pid_t worker) const;

 private:
  ProcessSet ids_;  // Of the processes and of their sessions.
};

}  // namespace handoff::worker
