// Decides what happens to the processes that a successful command leaves behind. See journal/background-processes.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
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

// Whether the command may filter a stream with grep.
bool names_grep(const pb::TaskSpec& spec);

// How a process that has outlived its command has ended.
struct OrphanExit {
  int exit_code = 0;
  int signal_number = 0;  // Also of the child for whose signal a shell's exit code stands.
};

OrphanExit decode_wait_status(int wait_status);

TaskError make_failed_orphan_error(const std::string& output, const std::string& processes, pid_t process,
                                   const OrphanExit& exit);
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

  // Until which value of `waited_us_` the error of a process that writes no output says nothing about the outputs.
  struct Exemption {
    bool operator==(const Exemption&) const = default;

    TimeUs any_status_until_us = -1;
    TimeUs code_1_until_us = -1;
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
  // Returns the pipes that the processes have as stdin.
  std::set<std::string> list_read_pipes(const ProcessSet& processes) const;
  Exemption choose_exemption(pid_t orphan, const std::set<std::string>& read_pipes) const;
  // Fills `exemptions_` and `ended_processes_`. To be called at the command's exit.
  void exempt_processes(const ProcessSet& processes);
  // Evaluates the exit statuses since the last call.
  std::optional<TaskError> find_failed_writer();

  ProcessLauncher& launcher_;
  Sandbox& sandbox_;
  TimeUs waited_us_ = 0;  // Without the time in which the tasks are frozen.
  std::optional<Outputs> outputs_;
  std::optional<int> unfinished_output_;  // At the last inspection, it was missing, changing or open for writing.
  bool has_pending_reader_ = false;       // At the last inspection, a process had a pipe without a writer as its stdin.
  bool was_finished_ = false;             // The last inspection found neither of those.
  std::string process_names_;             // At the last inspection.
  std::map<pid_t, Exemption> exemptions_;
  ProcessSet ended_processes_;  // At the command's exit, they were exiting or had its `kill` pending.
  std::set<int> fatal_signals_;
  uint64_t oom_kill_count_ = 0;  // At the start of the wait.
};

}  // namespace handoff::worker
