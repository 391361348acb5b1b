// The shell between a task's wrapper and its command. See journal/background-processes.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/background_waiter.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// The start of the script of that shell, which is its third argument.
inline constexpr std::string_view kContainerScriptPrefix = "handoff_worker=/proc/";

// Does what the worker cannot do from outside a container. It records that the command has started, and makes TMPDIR
// valid in the container's file system. In a PID namespace of its own it also waits for the command's background
// processes, because the kernel kills them when the first process of the namespace exits. It does so too
// under a wrapper that reads a pipe from the command until EOF, because that wrapper exits only after those processes.
class ContainerShell {
 public:
  explicit ContainerShell(const Sandbox& sandbox) : sandbox_(sandbox) {}

  // Inserts the shell if `arguments` are a wrapper and a shell command. They then point into this object.
  absl::Status insert_shell(std::vector<const char*>* arguments);

  // Returns an error if the shell has reached `background_timeout`, if the wrapper has not started it, or if a
  // process in the container has failed after the command.
  std::optional<TaskError> find_error(const ProcessExit& process_exit) const;

 private:
  const Sandbox& sandbox_;
  std::vector<std::string> shell_arguments_;
  std::string start_marker_path_;  // An empty file until the shell starts.
};

}  // namespace handoff::worker
