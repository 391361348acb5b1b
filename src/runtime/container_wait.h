// Keeps a container alive for the background writers of its command. See journal/background-processes.md.
#pragma once

#include <string>
#include <vector>

#include "runtime/sandbox.h"

namespace handoff::worker {

// The kernel kills every process of a PID namespace when the first one exits, so BackgroundWaiter never sees them. A
// shell between the wrapper and the command therefore waits inside the container. In the worker's own PID namespace, it
// only records the start and executes the command.
class ContainerWait {
 public:
  // Inserts that shell if `arguments` are a wrapper and a shell command. They then point into this object.
  absl::Status insert_shell(const Sandbox& sandbox, std::vector<const char*>* arguments);

  // Whether the wrapper of a task without outputs has exited without starting the shell.
  bool was_command_skipped(const Sandbox& sandbox) const;

  // Whether the shell has stopped waiting because the remaining processes were idle.
  bool has_idle_timeout_expired() const;

 private:
  std::string start_marker_path_;  // An empty file until the shell starts.
  std::string idle_marker_path_;
};

}  // namespace handoff::worker
