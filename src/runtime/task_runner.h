// Runs the command of a prepared sandbox and classifies its exit.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "runtime/disturbance_check.h"
#include "runtime/log_watcher.h"
#include "runtime/process_launcher.h"
#include "runtime/sandbox.h"
#include "runtime/task_error.h"

namespace handoff::worker {

// Thread-safe.
class TaskRunner {
 public:
  using Environment = std::map<std::string, std::string>;

  // A sandbox's HANDOFF_PUT_TOKEN is its id plus `config.incarnation`.
  TaskRunner(ProcessLauncher& launcher, const DisturbanceCheck& disturbance_check,
             const std::filesystem::path& worker_directory, const Config& config);

  // Blocks until the attempt's processes are gone. `unit_variables` name its counted resources.
  AttemptExited run_task(Sandbox& sandbox, const Environment& unit_variables);

  // Forgets the kernel's out-of-memory kills so far, so that later exits are not attributed to them. To be called
  // periodically.
  void age_oom_kills();

 private:
  // Returns the variables that are added to the inherited ones, or replace them.
  Environment make_environment(const Sandbox& sandbox, const Environment& unit_variables) const;
  // Returns the arguments of Apptainer, whose container also gets what `handoff put` needs.
  std::vector<std::string> list_container_prefix(const Sandbox& sandbox) const;
  pb::AttemptExit classify_exit(const Sandbox& sandbox, const ProcessExit& process_exit,
                                const std::optional<TaskError>& error);

  ProcessLauncher& launcher_;
  const DisturbanceCheck& disturbance_check_;
  const uint64_t incarnation_;
  const std::string worker_name_;
  const std::string put_socket_path_;
  const std::string own_program_path_;
  LogWatcher log_watcher_;
  std::string inherited_search_path_;
  std::string inherited_java_options_;
  std::vector<std::pair<std::string, std::string>> inherited_assignments_;  // NAME and NAME=VALUE.
  std::atomic<uint64_t> older_oom_kill_count_;
  std::atomic<uint64_t> recent_oom_kill_count_;
};

// Creates DIRECTORY/bin/handoff, which tasks find on their PATH.
absl::Status link_own_program(const std::filesystem::path& worker_directory);

// Returns the exit for an error of the worker: DISK_FULL or WORKER_ERROR.
pb::AttemptExit make_error_exit(const absl::Status& status);

// Reads as much of the command's stdout and stderr as the outcome in `exit` calls for.
void read_logs(const Sandbox& sandbox, pb::AttemptExit* exit);

}  // namespace handoff::worker
