#include "runtime/background_waiter.h"

#include <fmt/format.h>
#include <fts.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/file.h"
#include "base/shortage.h"
#include "base/units.h"
#include "protocol/attempt_exit.h"
#include "runtime/container_reaper/orphan_record.h"
#include "runtime/machine_limits.h"
#include "runtime/thread_state.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kMaxSampleIntervalUs = 50 * kMillisecond;
// A process that the command's last `kill` has signaled usually ends before the first inspection.
constexpr TimeUs kFirstInspectionUs = 250 * kMillisecond;
constexpr TimeUs kInspectionIntervalUs = kSecond;
constexpr size_t kMaxProcessListBytes = 1000;
constexpr auto kGrepPrograms = std::to_array<std::string_view>({"egrep", "fgrep", "grep"});

bool is_grep(std::string_view program) { return std::ranges::count(kGrepPrograms, program) > 0; }

struct ProgramCounts {
  size_t grep_count = 0;  // Includes a program that has ended meanwhile.
  size_t other_count = 0;
};

// Counts `root` and its descendants, except subshells.
ProgramCounts count_programs(pid_t root) {
  ProgramCounts counts;
  for (pid_t process : list_process_trees({root})) {
    if (is_fork_without_exec(process)) continue;
    const std::string name = read_program_name(process);
    ++(name.empty() || is_grep(name) ? counts.grep_count : counts.other_count);
  }
  return counts;
}

// A signal that the process handles does not count: its exit code must not depend on when it takes that signal.
bool has_pending_termination(pid_t process) {
  const std::string status = read_file(fmt::format("/proc/{}/status", process)).value_or("");
  return (parse_labeled_number(status, "\nShdPnd:", 16) & ~parse_labeled_number(status, "\nSigCgt:", 16) &
          kTerminationSignalMask) != 0;
}

std::string describe_processes(const ProcessSet& processes) {
  std::set<std::string> names;  // A subshell has the name of the program that it waits for.
  for (pid_t process : processes) {
    if (!has_exited(process)) names.insert(describe_process(process));
  }
  return fmt::format("{}", fmt::join(names, ", ")).substr(0, kMaxProcessListBytes);
}

void write_background_processes(const Sandbox& sandbox, const std::string& names) {
  const auto file = open_file(sandbox.get_background_list_path(), O_WRONLY | O_CREAT | O_TRUNC | O_NONBLOCK);
  if (file.ok()) write_all(file->get(), names).IgnoreError();
}

}  // namespace

TimeUs compute_background_timeout(uint64_t configured_ms, TimeUs run_time_us) {
  if (configured_ms == 0) return std::max(kMinDefaultBackgroundTimeoutUs, run_time_us);
  return static_cast<TimeUs>(std::min<uint64_t>(configured_ms, INT64_MAX / kMillisecond)) * kMillisecond;
}

std::string read_background_processes(const Sandbox& sandbox) {
  return read_log(sandbox.get_background_list_path(), 0, kMaxProcessListBytes);
}

bool names_grep(const pb::TaskSpec& spec) { return names_program(spec, kGrepPrograms); }

OrphanExit decode_wait_status(int wait_status) {
  const int exit_code = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 0;
  const int signal_number = get_fatal_signal(exit_code, WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0);
  return {exit_code, signal_number > 0 && signal_number < NSIG ? signal_number : 0};
}

TaskError make_failed_orphan_error(const std::string& output, const std::string& processes, pid_t process,
                                   const OrphanExit& exit) {
  const bool is_signal = exit.signal_number != 0;
  return {.message = fmt::format(
              "{} may be incomplete: the command exited with code 0 and left {} running, and process {} then {} {}. "
              "If that is harmless, as for `>(grep ...)` without a match, append `|| true` to its command. "
              "After `kill $!`, add `wait $! || true`",
              output, processes, process, is_signal ? "was killed by signal" : "exited with code",
              is_signal ? exit.signal_number : exit.exit_code)};
}

TaskError make_background_timeout_error(const Sandbox& sandbox, const std::string& processes) {
  const uint64_t timeout_ms = sandbox.get_spec().background_timeout_ms();
  return {
      pb::OUTCOME_BACKGROUND_TIMEOUT,
      fmt::format("the command exited with code 0, and background_timeout{} expired while it had left {} running. "
                  "If no output depends on them, end them in the command or set background = \"kill\"; otherwise "
                  "raise background_timeout",
                  timeout_ms == 0 ? "" : "=" + format_duration(compute_background_timeout(timeout_ms, 0)), processes)};
}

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
  for (size_t index = 0; index < outputs_->digests.size(); ++index) {
    const uint64_t digest = outputs_->digests[index];
    const bool is_put = digest == 1;
    if (digest == 0 || (!is_put && previous && digest != previous->digests[index])) return index;
  }
  return std::nullopt;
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

BackgroundWaiter::Exemption BackgroundWaiter::choose_exemption(pid_t orphan,
                                                               const std::set<std::string>& read_pipes) const {
  Exemption exemption;
  const std::string stdout_target = read_descriptor_target(orphan, STDOUT_FILENO);
  const bool reads_pipe = read_descriptor_target(orphan, STDIN_FILENO).starts_with("pipe:");
  // It only supplied input, as `<(...)` does. In a `while read` loop, it inherits the loop's pipe as its stdin.
  if (stdout_target.starts_with("pipe:") && !read_pipes.contains(stdout_target) &&
      (!reads_pipe || is_broken_pipe(orphan, STDOUT_FILENO))) {
    exemption.any_status_until_us = INT64_MAX;
  }
  // For grep, code 1 means that no line has matched. Its subshell may be just before its start or after its exit.
  const auto [grep_count, other_count] = count_programs(orphan);
  if (other_count == 0 && names_grep(sandbox_.get_spec())) {
    exemption.code_1_until_us = grep_count > 0 && reads_pipe ? INT64_MAX : kFirstInspectionUs;
  }
  return exemption;
}

std::set<std::string> BackgroundWaiter::list_read_pipes(const ProcessSet& processes) const {
  std::set<std::string> read_pipes;
  for (pid_t process : processes) {
    std::string target = read_descriptor_target(process, STDIN_FILENO);
    if (target.starts_with("pipe:")) read_pipes.insert(std::move(target));
  }
  return read_pipes;
}

void BackgroundWaiter::exempt_processes(const ProcessSet& processes) {
  const std::set<std::string> read_pipes = list_read_pipes(processes);
  for (pid_t process : processes) {
    if (!processes.contains(read_parent(process))) exemptions_[process] = choose_exemption(process, read_pipes);
  }
  // Last, because a process may have lost its descriptors during the loop.
  for (pid_t process : processes) {
    if (has_pending_termination(process) || has_exited(process)) ended_processes_.insert(process);
  }
  std::erase_if(exemptions_, [](const auto& entry) { return entry.second == Exemption(); });
  if (exemptions_.empty()) return;
  const Outputs outputs = scan_outputs();
  const bool lacks_output = std::ranges::count(outputs.digests, 0U) > 0;
  std::erase_if(exemptions_,
                [&](const auto& entry) { return lacks_output || can_tree_write_output(entry.first, outputs); });
}

void BackgroundWaiter::inspect_processes(const ProcessSet& processes) {
  std::optional<int> unfinished_output = update_outputs();
  bool has_pending_reader = false;
  std::erase_if(exemptions_, [&](const auto& entry) { return can_tree_write_output(entry.first, *outputs_); });
  // At the command's exit, a `>(...)` may not have had its pipe as stdin yet.
  const std::set<std::string> read_pipes = list_read_pipes(processes);
  for (auto& [orphan, exemption] : exemptions_) {
    if (read_pipes.contains(read_descriptor_target(orphan, STDOUT_FILENO))) exemption.any_status_until_us = -1;
    if (exemption.code_1_until_us >= 0 && count_programs(orphan).other_count > 0) exemption.code_1_until_us = -1;
  }
  for (pid_t process : processes) {
    has_pending_reader |= !outputs_->digests.empty() && is_broken_pipe(process, STDIN_FILENO);
    const std::optional<int> output_index = find_writable_output(process, *outputs_, /*includes_stderr=*/true);
    if (output_index) unfinished_output = output_index;
  }
  // A dying writer closes its files before its exit status arrives, so one inspection does not show that it had
  // finished.
  const bool is_finished = !unfinished_output && !has_pending_reader;
  if (!std::exchange(was_finished_, is_finished) && is_finished) return;
  unfinished_output_ = unfinished_output;
  has_pending_reader_ = has_pending_reader;
}

std::optional<TaskError> BackgroundWaiter::find_failed_writer() {
  std::optional<TaskError> error;
  for (const auto& [process, status] : launcher_.take_orphan_statuses(sandbox_.process)) {
    const auto [exit_code, signal_number] = decode_wait_status(status.wait_status);
    const bool is_signal = signal_number != 0;
    if (is_signal) fatal_signals_.insert(signal_number);
    const Exemption exemption = exemptions_[process];
    exemptions_.erase(process);
    // The name alone excuses nothing: Bash executes the grep of `(tool > out/x; grep -q END out/x)` in the subshell.
    const bool is_grep_code = exit_code == 1 && waited_us_ <= exemption.code_1_until_us &&
                              (status.program.empty() || is_grep(status.program));
    const bool is_ignored =
        ended_processes_.erase(process) > 0 || waited_us_ <= exemption.any_status_until_us || is_grep_code;
    if (is_ignored || sandbox_.get_declared_output_count() == 0) continue;
    // The command's own `kill` may have caused this, with a delay if the process handles the signal.
    const bool may_be_intended = is_signal && (signal_number == SIGKILL ? read_oom_kill_count() == oom_kill_count_
                                                                        : !is_crash_signal(signal_number));
    if (may_be_intended && !unfinished_output_ && !has_pending_reader_) continue;
    error = make_failed_orphan_error(
        unfinished_output_ ? "out/" + sandbox_.get_spec().output_names(*unfinished_output_) : "an output",
        process_names_.empty() ? "other processes" : process_names_, process, {exit_code, signal_number});
  }
  return error;
}

std::optional<TaskError> BackgroundWaiter::wait_for_processes() {
  if (sandbox_.get_spec().kills_background()) return std::nullopt;
  const TimeUs timeout_us =
      compute_background_timeout(sandbox_.get_spec().background_timeout_ms(), get_time_us() - sandbox_.started_at_us);
  launcher_.take_orphan_statuses(sandbox_.process);
  // A process that ends during a wait for descriptors has outlived the command.
  const auto is_delayed = [count = ShortageScope::get_wait_count()] { return ShortageScope::get_wait_count() > count; };
  oom_kill_count_ = read_oom_kill_count();
  const ProcessSet initial_processes = launcher_.list_processes(sandbox_.process);
  if (!is_delayed()) launcher_.take_orphan_statuses(sandbox_.process);
  exempt_processes(initial_processes);
  if (is_delayed()) ended_processes_.clear();
  TimeUs next_inspection_us = kFirstInspectionUs;
  for (TimeUs interval_us = kMillisecond;; interval_us = std::min(2 * interval_us, kMaxSampleIntervalUs)) {
    if (sandbox_.process.wait_for_kill(interval_us)) {
      return TaskError{.message = "the attempt was killed while it had background processes"};
    }
    const bool has_processes = launcher_.has_orphans(sandbox_.process);
    if (std::optional<TaskError> error = find_failed_writer(); error || !has_processes) return error;
    if (launcher_.get_supervisor().are_tasks_frozen()) continue;
    waited_us_ += interval_us;
    if (waited_us_ < std::min(next_inspection_us, timeout_us)) continue;
    next_inspection_us = waited_us_ + kInspectionIntervalUs;
    const ProcessSet processes = launcher_.list_processes(sandbox_.process);
    process_names_ = describe_processes(processes);
    if (waited_us_ >= timeout_us) return make_background_timeout_error(sandbox_, process_names_);
    if (waited_us_ >= kInspectionIntervalUs) write_background_processes(sandbox_, process_names_);
    inspect_processes(processes);
    launcher_.reap_leader(sandbox_.process);
  }
}

}  // namespace handoff::worker
