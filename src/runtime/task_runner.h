// Runs the command of a prepared sandbox and classifies its exit.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <string>

#include "runtime/process_launcher.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// Thread-safe.
class TaskRunner {
 public:
  // A sandbox's HANDOFF_PUT_TOKEN is its id plus `config.incarnation`.
  TaskRunner(ProcessLauncher& launcher, FreeSpace& free_space, const std::filesystem::path& worker_directory,
             const Config& config);

  // Blocks until the attempt's processes are gone.
  pb::AttemptExit run_task(Sandbox& sandbox);

  // Forgets the kernel's out-of-memory kills so far, so that later exits are not attributed to them. To be called
  // periodically.
  void age_oom_kills();

  // Turns the failure of the sandbox's command into DISK_FULL if the file system has been full since shortly before its
  // start. The command's own message cannot tell, because writing that may have failed too.
  void attribute_to_full_disk(const Sandbox& sandbox, pb::AttemptExit& exit);

 private:
  using Environment = std::map<std::string, std::string>;

  Environment make_environment(const Sandbox& sandbox) const;

  ProcessLauncher& launcher_;
  FreeSpace& free_space_;
  const std::string worker_directory_;
  const uint64_t incarnation_;
  Environment base_environment_;
  std::atomic<uint64_t> older_oom_kill_count_;
  std::atomic<uint64_t> recent_oom_kill_count_;
};

// Creates DIRECTORY/bin/handoff, which tasks find on their PATH.
absl::Status link_own_program(const std::filesystem::path& worker_directory);

// Returns the exit for an error of the worker: DISK_FULL or WORKER_ERROR.
pb::AttemptExit make_error_exit(const absl::Status& status);

}  // namespace handoff::worker
