// Decides what happens to the processes that a successful command leaves behind. See journal/background-processes.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <string>

#include "runtime/process_launcher.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// The wait for a writer ends this long after its last work.
inline constexpr TimeUs kIdleWriterTimeoutUs = 15 * kSecond;

// Returns the longest wait for background processes, after the command has run for `run_time_us`.
constexpr TimeUs compute_background_timeout(TimeUs run_time_us) { return 30 * kSecond + 10 * run_time_us; }

// A writer such as `>(gzip > out/x)` must finish, and a daemon must not hang the task. The kernel cannot tell them
// apart, so this class waits while the processes work, and reports an output that may be incomplete. Not thread-safe.
class BackgroundWaiter {
 public:
  BackgroundWaiter(ProcessLauncher& launcher, Sandbox& sandbox) : launcher_(launcher), sandbox_(sandbox) {}

  // Returns once the processes have exited, or are to be killed. `were_idle`: ContainerWait has already waited for
  // them.
  void wait_for_processes(bool were_idle);

  // To be called once the processes are dead. Returns why the outputs must not be saved, or "".
  std::string check_outputs();

  bool has_waited() const { return has_waited_; }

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
  // Updates `suspect_`, `unfinished_output_`, `has_pending_reader_` and `uses_task_data_`.
  void inspect_processes(const ProcessSet& processes);
  // Updates `has_pending_reader_` and `uses_task_data_`.
  void inspect_files(pid_t process);
  // Returns the index of an output that the process can write to through a descriptor or a mapping.
  std::optional<int> find_writable_output(pid_t process, const Outputs& outputs, bool includes_stderr) const;
  // Excludes stderr, which a `<(...)` inherits after `> out/x 2>&1`.
  bool can_tree_write_output(pid_t root, const Outputs& outputs) const;
  // Adds to `ignored_processes_` the orphans that only supplied input to the command, as `<(...)` does.
  void ignore_input_producers(const ProcessSet& processes);
  bool may_be_incomplete() const { return unfinished_output_ || has_pending_reader_; }
  // Kills each orphaned sleep(1) that keeps a pipe's reader from seeing EOF. Returns whether there was one.
  bool kill_sleeps_with_pipes(const ProcessSet& processes);
  bool has_failed_writer(bool accepts_exit_code_1);
  std::string describe_failure(const std::string& state) const;

  ProcessLauncher& launcher_;
  Sandbox& sandbox_;
  std::optional<Outputs> outputs_;
  std::optional<int> unfinished_output_;  // At the last inspection, it was missing, changing or open for writing.
  bool have_outputs_changed_ = false;     // Between the last two scans.
  bool has_pending_reader_ = false;       // At the last inspection, a process had a pipe without a writer as its stdin.
  bool uses_task_data_ = false;           // A process has read a pipe as its stdin, or opened a file of the sandbox.
  std::string suspect_ = "process";       // The process to name in an error.
  ProcessSet ignored_processes_;          // Their exit statuses say nothing about the outputs.
  std::set<int> fatal_signals_;
  uint64_t oom_kill_count_ = 0;  // At the start of the wait.
  bool has_waited_ = false;
  bool has_stopped_waiting_ = false;  // Processes remained.
  std::string error_;
};

}  // namespace handoff::worker
