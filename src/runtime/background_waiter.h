// Decides what happens to the processes that a successful command leaves behind. See journal/background-processes.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <string>

#include "runtime/process_launcher.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// The default of `background_timeout` is the larger of this and the command's run time.
inline constexpr TimeUs kMinDefaultBackgroundTimeoutUs = 600 * kSecond;

// `configured_ms` is TaskSpec.background_timeout_ms.
TimeUs compute_background_timeout(uint64_t configured_ms, TimeUs run_time_us);

// Returns text such as "process 12 (gzip), process 13 (sort)" once the attempt has waited for about a second, or "".
std::string read_background_processes(const Sandbox& sandbox);

// An error of an attempt whose command has exited with code 0.
struct TaskError {
  pb::Outcome outcome = pb::OUTCOME_MISSING_OUTPUT;
  std::string message;
};

TaskError make_background_timeout_error(const Sandbox& sandbox, const std::string& processes);

// Waits for every process that the command has left, such as `>(gzip > out/x)`. Not thread-safe.
class BackgroundWaiter {
 public:
  BackgroundWaiter(ProcessLauncher& launcher, Sandbox& sandbox) : launcher_(launcher), sandbox_(sandbox) {}

  // Returns once the processes have exited, or with an error: at `background_timeout`, or if a process of a task with
  // outputs fails. One that a signal such as SIGTERM ends counts only while an output is unfinished.
  std::optional<TaskError> wait_for_processes();

  // The signals that have ended processes during the wait.
  const std::set<int>& get_fatal_signals() const { return fatal_signals_; }

 private:
  struct OutputFile {
    dev_t device = 0;
    int output_index = 0;
  };
  struct Outputs {
    absl::flat_hash_map<ino_t, OutputFile> files;
    std::vector<uint64_t> digests;  // By output index, of inodes, sizes and times. 0: missing.
  };

  Outputs scan_outputs() const;
  // Compares the outputs with the last scan, and returns the index of one that is missing or has changed.
  std::optional<int> update_outputs();
  // Updates `unfinished_output_` and `has_pending_reader_`.
  void inspect_processes(const ProcessSet& processes);
  // Returns the index of an output that the process can write to through a descriptor or a mapping.
  std::optional<int> find_writable_output(pid_t process, const Outputs& outputs, bool includes_stderr) const;
  // Excludes stderr, which a `<(...)` inherits after `> out/x 2>&1`.
  bool can_tree_write_output(pid_t root, const Outputs& outputs) const;
  // Adds to `ignored_processes_` the orphans that only supplied input to the command, as `<(...)` does, and fills
  // `ended_processes_`.
  void ignore_input_producers(const ProcessSet& processes);
  // Evaluates the exit statuses since the last call.
  std::optional<TaskError> find_failed_writer();

  ProcessLauncher& launcher_;
  Sandbox& sandbox_;
  std::optional<Outputs> outputs_;
  std::optional<int> unfinished_output_;  // At the last inspection, it was missing, changing or open for writing.
  bool has_pending_reader_ = false;       // At the last inspection, a process had a pipe without a writer as its stdin.
  bool was_finished_ = false;             // The last inspection found neither of those.
  std::string process_names_;             // At the last inspection.
  ProcessSet ignored_processes_;          // Their exit statuses say nothing about the outputs.
  ProcessSet ended_processes_;            // At the command's exit, they were exiting or had its `kill` pending.
  std::set<int> fatal_signals_;
  uint64_t oom_kill_count_ = 0;  // At the start of the wait.
};

}  // namespace handoff::worker
