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
  TaskRunner(ProcessLauncher& launcher, const std::filesystem::path& worker_directory, const Config& config);

  // Blocks until the attempt's processes are gone.
  pb::AttemptExit run_task(Sandbox& sandbox);

  // Forgets the kernel's out-of-memory kills so far, so that later exits are not attributed to them. To be called
  // periodically.
  void age_oom_kills();

  // Returns the file system's free bytes. If it is full, failures in the next seconds are attributed to that, because
  // other attempts may free space before a command exits. To be called periodically.
  uint64_t sample_free_space();

 private:
  using Environment = std::map<std::string, std::string>;

  Environment make_environment(const Sandbox& sandbox) const;
  void classify_failure(pb::AttemptExit& exit);

  ProcessLauncher& launcher_;
  const std::string worker_directory_;
  const uint64_t incarnation_;
  const bool intercepts_writes_;
  Environment base_environment_;
  std::atomic<uint64_t> older_oom_kill_count_;
  std::atomic<uint64_t> recent_oom_kill_count_;
  std::atomic<TimeUs> full_disk_deadline_us_ = 0;
};

// Creates DIRECTORY/bin/handoff, which tasks find on their PATH.
absl::Status link_own_program(const std::filesystem::path& worker_directory);

// Returns the bytes that an unprivileged process can still write on the file system, or UINT64_MAX if it is unknown.
uint64_t measure_free_space(const std::string& path);

// Returns the exit for an error of the worker: DISK_FULL or WORKER_ERROR.
pb::AttemptExit make_error_exit(const absl::Status& status);

}  // namespace handoff::worker
