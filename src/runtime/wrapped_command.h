// The worker's side of the reaper program, which runs a command inside its wrapper or container. See
// journal/one-reaper.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/process_launcher.h"
#include "runtime/sandbox.h"
#include "runtime/task_error.h"

namespace handoff::worker {

// Creates the reaper program and the FIFO for its report in the sandbox of a task with a wrapper or a container.
absl::Status install_reaper(const Sandbox& sandbox, const DiskClaim& claim_disk);

// Not thread-safe. Its methods have no effect for a task with neither a wrapper nor a container.
class WrappedCommand {
 public:
  explicit WrappedCommand(Sandbox& sandbox) : sandbox_(sandbox) {}

  // Moves the arguments after the wrapper to the request file, and puts the reaper's path there instead, which points
  // into this object. `variables` are those that the worker sets for the task.
  absl::Status insert_reaper(const std::map<std::string, std::string>& variables, std::vector<const char*>& arguments);

  // To be called once the attempt's processes are gone. Replaces the wrapper's status in `exit` by the command's,
  // unless the wrapper has failed for a reason of its own. Returns an error if that status does not explain a failure.
  std::optional<TaskError> apply_report(ProcessExit& exit);

  // After apply_report: as in reaper::Verdict.
  bool has_termination_signal() const { return has_termination_signal_; }

 private:
  Sandbox& sandbox_;
  std::string reaper_path_;
  FileDescriptor report_fifo_;  // Keeps the report after the reaper's exit.
  bool has_termination_signal_ = false;
};

}  // namespace handoff::worker
