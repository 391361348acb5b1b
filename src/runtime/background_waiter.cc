#include "runtime/background_waiter.h"

#include <fmt/format.h>
#include <fts.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/units.h"
#include "protocol/attempt_exit.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kMaxSampleIntervalUs = 50 * kMillisecond;
// The processes count as busy in a window if one of them is runnable or waits for a disk in half of its samples.
constexpr TimeUs kFirstWindowUs = 250 * kMillisecond;
constexpr TimeUs kWindowUs = kSecond;
// Without a writer, the wait ends no earlier than this long after the last work.
constexpr TimeUs kIdleTimeoutUs = 5 * kSecond;
// After this time, being busy counts as work only with an unfinished output or other data of the task.
constexpr TimeUs kBusyDaemonTimeoutUs = 10 * kSecond;

// Scripts send the other signals to the daemons that they no longer need.
bool is_crash_signal(int signal_number) {
  return std::set{SIGKILL, SIGSEGV, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGXCPU, SIGXFSZ}.contains(signal_number);
}

// A killed monitoring loop leaves its `sleep`, which has inherited the loop's descriptors.
bool is_orphaned_sleep(pid_t process, const ProcessSet& processes) {
  return is_sleep_program(process) && !processes.contains(read_parent(process));
}

bool is_pipe_write_end(const OpenFile& file) {
  const std::optional<struct stat> status = stat_if_writable(file);
  return status && S_ISFIFO(status->st_mode);
}

}  // namespace

BackgroundWaiter::Outputs BackgroundWaiter::scan_outputs() const {
  Outputs outputs;
  for (int index = 0; index < sandbox_.get_declared_output_count(); ++index) {
    const std::lock_guard lock(sandbox_.puts_mutex);
    uint64_t& digest = outputs.digests.emplace_back(sandbox_.puts.contains(index));
    if (digest != 0) continue;
    std::string path = sandbox_.get_working_directory() + "/out/" + sandbox_.get_spec().output_names(index);
    char* const roots[] = {path.data(), nullptr};
    const std::unique_ptr<FTS, int (*)(FTS*)> walk(::fts_open(roots, FTS_LOGICAL, nullptr), ::fts_close);
    while (const FTSENT* entry = walk ? ::fts_read(walk.get()) : nullptr) {
      if (entry->fts_info == FTS_NS || entry->fts_info == FTS_ERR) continue;
      const struct stat& status = *entry->fts_statp;
      const uint64_t time_ns = status.st_mtim.tv_sec * uint64_t{1'000'000'000} + status.st_mtim.tv_nsec;
      digest += mix_bits(mix_bits(mix_bits(status.st_ino) + status.st_size) + time_ns);
      if (entry->fts_info == FTS_F) outputs.files[status.st_ino] = {status.st_dev, index};
    }
  }
  return outputs;
}

std::optional<int> BackgroundWaiter::update_outputs() {
  const std::optional<Outputs> previous = std::exchange(outputs_, scan_outputs());
  have_outputs_changed_ = previous && previous->digests != outputs_->digests;
  for (size_t index = 0; index < outputs_->digests.size(); ++index) {
    const uint64_t digest = outputs_->digests[index];
    const bool is_put = digest == 1;
    if (digest == 0 || (!is_put && previous && digest != previous->digests[index])) return index;
  }
  return std::nullopt;
}

void BackgroundWaiter::inspect_files(pid_t process) {
  const std::string directory = sandbox_.path + "/";
  for (const OpenFile& file : list_open_files(process)) {
    const bool is_in_sandbox = file.target.starts_with(directory);
    const bool is_log = file.target == sandbox_.get_stdout_path() || file.target == sandbox_.get_stderr_path();
    const bool is_input_pipe = file.descriptor == STDIN_FILENO && file.target.starts_with("pipe:");
    uses_task_data_ |= (is_in_sandbox && !is_log) || is_input_pipe;
    has_pending_reader_ |= is_input_pipe && !outputs_->digests.empty() && is_pipe_without_writer(file);
  }
}

std::optional<int> BackgroundWaiter::find_writable_output(pid_t process, const Outputs& outputs,
                                                          bool includes_stderr) const {
  const std::string directory = sandbox_.path + "/";
  std::optional<int> output_index;
  for (const OpenFile& file : list_open_files(process)) {
    const std::optional<struct stat> status = stat_if_writable(file);
    if (!status || (file.descriptor == STDERR_FILENO && !includes_stderr)) continue;
    // An overlay gives the files of the sandbox another device number.
    const auto output = outputs.files.find(status->st_ino);
    if (output != outputs.files.end() &&
        (file.target.starts_with(directory) || output->second.device == status->st_dev)) {
      output_index = output->second.output_index;
    }
  }
  for (ino_t inode : list_writable_mappings(process, directory)) {
    if (outputs.files.contains(inode)) output_index = outputs.files.at(inode).output_index;
  }
  return output_index;
}

bool BackgroundWaiter::can_tree_write_output(pid_t root, const Outputs& outputs) const {
  return std::ranges::any_of(list_process_trees({root}), [&](pid_t process) {
    return find_writable_output(process, outputs, /*includes_stderr=*/false).has_value();
  });
}

void BackgroundWaiter::ignore_input_producers(const ProcessSet& processes) {
  std::set<std::string> stdin_targets;
  for (pid_t process : processes) stdin_targets.insert(read_descriptor_target(process, STDIN_FILENO));
  ProcessSet producers;
  for (pid_t process : processes) {
    if (processes.contains(read_parent(process))) continue;
    const std::string stdout_target = read_descriptor_target(process, STDOUT_FILENO);
    const bool reads_pipe = read_descriptor_target(process, STDIN_FILENO).starts_with("pipe:");
    const bool writes_pipe = stdout_target.starts_with("pipe:") && !stdin_targets.contains(stdout_target);
    // In a `while read` loop, a producer inherits the loop's pipe as its stdin.
    if (writes_pipe && (!reads_pipe || is_stdout_broken_pipe(process))) producers.insert(process);
    // It has no descriptors left, and counts as having ended before the command.
    if (has_exited(process)) ignored_processes_.insert(process);
  }
  if (producers.empty()) return;
  const Outputs outputs = scan_outputs();
  if (std::ranges::count(outputs.digests, 0U) > 0) return;
  for (pid_t process : producers) {
    if (!can_tree_write_output(process, outputs)) ignored_processes_.insert(process);
  }
}

void BackgroundWaiter::inspect_processes(const ProcessSet& processes) {
  unfinished_output_ = update_outputs();
  has_pending_reader_ = false;
  std::erase_if(ignored_processes_, [&](pid_t process) { return can_tree_write_output(process, *outputs_); });
  int best_rank = -1;
  for (pid_t process : processes) {
    if (has_exited(process)) continue;
    if (is_orphaned_sleep(process, processes)) {
      if (best_rank < 0) suspect_ = describe_process(process);
      continue;
    }
    inspect_files(process);
    const std::optional<int> output_index = find_writable_output(process, *outputs_, /*includes_stderr=*/true);
    if (output_index) unfinished_output_ = output_index;
    // A subshell passes its descriptors to the program that it waits for, which usually has a higher id.
    const int rank = output_index ? 2 : is_process_busy(process);
    if (rank < best_rank) continue;
    best_rank = rank;
    suspect_ = describe_process(process);
  }
}

bool BackgroundWaiter::kill_sleeps_with_pipes(const ProcessSet& processes) {
  bool has_killed = false;
  for (pid_t process : processes) {
    if (!is_orphaned_sleep(process, processes) || std::ranges::none_of(list_open_files(process), is_pipe_write_end))
      continue;
    ignored_processes_.insert(process);
    has_killed |= ::kill(process, SIGKILL) == 0;
  }
  return has_killed;
}

bool BackgroundWaiter::has_failed_writer(bool accepts_exit_code_1) {
  for (const auto& [process, status] : launcher_.take_orphan_statuses(sandbox_.process)) {
    if (ignored_processes_.erase(process) > 0) continue;
    const int exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 0;
    if (exit_code == 1 && accepts_exit_code_1) continue;
    const int signal_number = get_fatal_signal(exit_code, WIFSIGNALED(status) ? WTERMSIG(status) : 0);
    const bool is_signal = signal_number > 0 && signal_number < NSIG;
    if (is_signal) fatal_signals_.insert(signal_number);
    // Before the first inspection, any process may be a writer. But SIGKILL may be the command's own last `kill -9`,
    // and code 1 that of `>(grep ...)` without a match.
    const bool may_be_intended =
        exit_code == 1 || (signal_number == SIGKILL && read_oom_kill_count() == oom_kill_count_);
    const bool may_be_writer =
        outputs_ ? may_be_incomplete() : sandbox_.get_declared_output_count() > 0 && !may_be_intended;
    if (!may_be_writer || (is_signal && !is_crash_signal(signal_number))) continue;
    error_ = describe_failure(is_signal ? fmt::format("or one beside it was then killed by signal {}", signal_number)
                                        : fmt::format("or one beside it then exited with code {}", exit_code));
  }
  return !error_.empty();
}

std::string BackgroundWaiter::describe_failure(const std::string& state) const {
  const std::string output =
      unfinished_output_ ? "out/" + sandbox_.get_spec().output_names(*unfinished_output_) : "an output";
  return fmt::format(
      "{} may be incomplete: the command exited with code 0, and its background {} {}; let the command wait for "
      "that process or end it",
      output, suspect_, state);
}

void BackgroundWaiter::wait_for_processes(bool were_idle) {
  TimeUs timeout_us = compute_background_timeout(get_time_us() - sandbox_.started_at_us);
  has_waited_ = true;
  oom_kill_count_ = read_oom_kill_count();
  const ProcessSet initial_processes = launcher_.list_processes(sandbox_.process);
  launcher_.take_orphan_statuses(sandbox_.process);
  ignore_input_producers(initial_processes);
  TimeUs waited_us = 0;  // Without the time in which the tasks are frozen.
  TimeUs window_end_us = kFirstWindowUs;
  TimeUs last_work_us = were_idle ? -kIdleTimeoutUs : 0;
  TimeUs last_write_us = were_idle ? -kIdleWriterTimeoutUs : 0;
  // After a kill with all outputs finished, a reader that ignores EOF is a daemon, as in `sleep 600 | tail -f log &`.
  bool are_idle_readers_daemons = were_idle;
  TimeUs eof_window_end_us = 0;  // `>(grep ...)` without a match exits with code 1 right after that kill.
  int busy_balance = 0;          // The busy samples of the window, less the idle ones.
  for (TimeUs interval_us = kMillisecond;; interval_us = std::min(2 * interval_us, kMaxSampleIntervalUs)) {
    if (sandbox_.process.wait_for_kill(interval_us)) {
      error_ = "the attempt was killed while it had background processes";
      return;
    }
    const bool has_processes = launcher_.has_orphans(sandbox_.process);
    if (has_failed_writer(/*accepts_exit_code_1=*/waited_us < eof_window_end_us) || !has_processes) return;
    if (launcher_.get_supervisor().are_tasks_frozen()) continue;
    const ProcessSet processes = launcher_.list_processes(sandbox_.process);
    busy_balance += std::ranges::any_of(processes, is_process_busy) ? 1 : -1;
    waited_us += interval_us;
    if (waited_us < window_end_us) continue;

    window_end_us = waited_us + kWindowUs;
    const bool was_unfinished = may_be_incomplete();
    inspect_processes(processes);
    const bool is_busy = std::exchange(busy_balance, 0) >= 0;
    const bool is_working = is_busy && (unfinished_output_ || uses_task_data_ || waited_us < kBusyDaemonTimeoutUs);
    if (have_outputs_changed_ || (was_unfinished && !may_be_incomplete())) last_write_us = waited_us;
    if (is_working || last_write_us == waited_us) last_work_us = waited_us;
    const bool has_writer = unfinished_output_ || (has_pending_reader_ && !are_idle_readers_daemons);
    const bool is_idle = waited_us - last_work_us >= (has_writer ? kIdleWriterTimeoutUs : kIdleTimeoutUs);
    const bool may_have_sleeping_writer =
        !outputs_->digests.empty() && waited_us - last_write_us < kIdleWriterTimeoutUs;
    if ((!is_idle || may_have_sleeping_writer) && waited_us < timeout_us) continue;
    if (has_writer && waited_us < timeout_us && kill_sleeps_with_pipes(processes)) {
      last_work_us = waited_us;
      continue;
    }
    // A reader such as `>(sort > t; cat t >> out/x)` opens its output only after EOF.
    if (is_idle && !has_writer && !are_idle_readers_daemons && !outputs_->digests.empty() &&
        kill_sleeps_with_pipes(processes)) {
      are_idle_readers_daemons = has_pending_reader_ = true;
      last_work_us = last_write_us = waited_us;
      eof_window_end_us = waited_us + kFirstWindowUs;
      timeout_us += kIdleWriterTimeoutUs;
      continue;
    }
    has_stopped_waiting_ = true;
    if (!is_idle || has_writer) {
      error_ = describe_failure(fmt::format("was still running {} later", format_duration(waited_us)));
    }
    return;
  }
}

std::string BackgroundWaiter::check_outputs() {
  if (!error_.empty() || !has_stopped_waiting_) return error_;
  unfinished_output_ = update_outputs();
  if (unfinished_output_) error_ = describe_failure("or one beside it was writing when it was killed");
  return error_;
}

}  // namespace handoff::worker
