#include "runtime/background_waiter.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fts.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "base/units.h"
#include "protocol/attempt_exit.h"
#include "runtime/job_watch.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kMaxSampleIntervalUs = 50 * kMillisecond;
// The processes count as busy in a window if one of them is runnable or waits for a disk in half of its samples.
constexpr TimeUs kFirstWindowUs = 250 * kMillisecond;
constexpr TimeUs kWindowUs = kSecond;
// The wait ends this long after the last work, or change of an output.
constexpr TimeUs kIdleTimeoutUs = 5 * kSecond;
// After this time, being busy counts as work only with an unfinished output or other data of the task.
constexpr TimeUs kBusyDaemonTimeoutUs = 10 * kSecond;

constexpr char kJobLogName[] = "job-failures";

std::string describe_exit(int exit_code) {
  const int signal_number = get_fatal_signal(exit_code, 0);
  return signal_number > 0 && signal_number < NSIG ? fmt::format("was killed by signal {}", signal_number)
                                                   : fmt::format("exited with code {}", exit_code);
}

// A process that outlives the writers of its stdin is finishing their data, as in `>(...)`. A daemon has /dev/null.
bool is_pipe_without_writer(const OpenFile& file) {
  const FileDescriptor pipe(::open(file.link_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd request{pipe.get(), POLLIN, 0};
  return ::poll(&request, 1, 0) == 1 && (request.revents & POLLHUP) != 0;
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

std::optional<int> BackgroundWaiter::inspect_files(pid_t process) {
  const std::string directory = sandbox_.path + "/";
  std::optional<int> output_index;
  for (const OpenFile& file : list_open_files(process)) {
    const bool is_in_sandbox = file.target.starts_with(directory);
    const bool is_log = file.target == sandbox_.get_stdout_path() || file.target == sandbox_.get_stderr_path();
    const bool is_input_pipe = file.descriptor == STDIN_FILENO && file.target.starts_with("pipe:");
    uses_task_data_ |= (is_in_sandbox && !is_log) || is_input_pipe;
    has_pending_reader_ |= is_input_pipe && !outputs_->digests.empty() && is_pipe_without_writer(file);
    const std::optional<struct stat> status = stat_if_writable(file);
    if (!status) continue;
    // An overlay gives the files of the sandbox another device number.
    const auto output = outputs_->files.find(status->st_ino);
    if (output != outputs_->files.end() && (is_in_sandbox || output->second.device == status->st_dev)) {
      output_index = output->second.output_index;
    }
  }
  for (ino_t inode : list_writable_mappings(process, directory)) {
    if (outputs_->files.contains(inode)) output_index = outputs_->files.at(inode).output_index;
  }
  return output_index;
}

void BackgroundWaiter::inspect_processes(const ProcessSet& processes) {
  unfinished_output_ = update_outputs();
  has_pending_reader_ = false;
  int best_rank = -1;
  for (pid_t process : processes) {
    if (has_exited(process)) continue;
    const std::optional<int> open_output = inspect_files(process);
    std::optional<int> named_output;
    if (!open_output && !outputs_->digests.empty()) {
      search_program(process,
                     [&](std::string_view text) { return (named_output = find_named_output(text)).has_value(); });
    }
    const int rank = open_output ? 3 : named_output ? 2 : is_process_busy(process);
    if (rank < best_rank) continue;
    best_rank = rank;
    if (open_output || named_output) unfinished_output_ = open_output ? open_output : named_output;
    suspect_ = describe_process(process);
  }
}

std::optional<int> BackgroundWaiter::find_named_output(std::string_view text) const {
  for (int index = 0; index < sandbox_.get_declared_output_count(); ++index) {
    if (!names_output(text, sandbox_.get_spec().output_names(index))) continue;
    const std::lock_guard lock(sandbox_.puts_mutex);
    if (!sandbox_.puts.contains(index)) return index;
  }
  return std::nullopt;
}

bool BackgroundWaiter::search_in_sandbox(std::string_view text, const TextMatcher& matches) const {
  const auto resolve_path = [this](const std::string& relative_path) {
    const std::string path = std::filesystem::path(sandbox_.get_working_directory()) / relative_path;
    return sandbox_.staged.overlay ? sandbox_.staged.overlay->resolve_path(path).value_or("") : path;
  };
  return search_text_and_scripts(text, resolve_path, matches);
}

bool BackgroundWaiter::search_command(const TextMatcher& matches) const {
  return search_in_sandbox(absl::StrJoin(sandbox_.get_spec().arguments(), "\n"), matches);
}

std::string BackgroundWaiter::get_job_log_path() const {
  return sandbox_.get_auxiliary_directory() + "/" + kJobLogName;
}

std::optional<std::string> BackgroundWaiter::watch_script(std::string_view script) {
  if (sandbox_.get_declared_output_count() == 0) return std::nullopt;
  // A container may have the working directory at another path.
  std::string log_path = get_job_log_path();
  if (sandbox_.get_spec().has_wrapper()) log_path.erase(0, sandbox_.get_working_directory().size() + 1);
  std::optional<std::string> result = insert_job_watches(
      script, log_path, [this](std::string_view text) { return find_named_output(text).has_value(); });
  if (result) watched_script_ = script;
  return result;
}

bool BackgroundWaiter::is_intended_signal(int exit_code) {
  const int signal_number = get_fatal_signal(exit_code, 0);
  if (signal_number == 0 || signal_number >= NSIG) return false;
  fatal_signals_.insert(signal_number);
  if (std::set{SIGSEGV, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGXCPU, SIGXFSZ}.contains(signal_number)) return false;
  if (signal_number == SIGKILL && (waited_us_ >= kFirstWindowUs || read_oom_kill_count() > oom_kill_count_))
    return false;
  return signal_number == SIGPIPE || search_command(has_kill_command);
}

void BackgroundWaiter::check_job_failures() {
  if (watched_script_.empty()) return;
  const std::vector<JobFailure> failures = read_job_failures(get_job_log_path());
  const ShellScript script =
      failures.empty() ? ShellScript() : parse_shell_script(watched_script_).value_or(ShellScript());
  for (const JobFailure& failure : failures) {
    reported_processes_.insert(failure.process);
    if (is_intended_signal(failure.exit_code) || !error_.empty()) continue;
    if (failure.job_index >= script.jobs.size()) continue;
    const ShellJob& job = script.jobs[failure.job_index];
    if (is_negative_answer(failure, script)) continue;
    std::optional<int> output_index;
    search_in_sandbox(expand_job_text(script, job),
                      [&](std::string_view text) { return (output_index = find_named_output(text)).has_value(); });
    // The rest of the script may use the files of a job that it waits for, or read its named pipe.
    const std::string_view rest(job.text.end(), watched_script_.end());
    const bool may_be_used =
        has_word(rest, "wait") || has_word(rest, "handoff put") || has_word(watched_script_, "mkfifo");
    if (!output_index && !job.is_substitution && !may_be_used) continue;
    unfinished_output_ = output_index;
    suspect_ = describe_process(failure.process, job.text);
    error_ = describe_failure(describe_exit(failure.exit_code) + "; add `|| true` to it if that is harmless");
  }
}

void BackgroundWaiter::check_orphan_failures(bool have_ended_before_command) {
  const std::deque<OrphanFailure> failures = launcher_.take_orphan_failures(sandbox_.process);
  check_job_failures();
  // The exit of a background writer without a trap cannot be told from that of any other orphan.
  const auto has_unwatched_writer = [this](std::string_view text) {
    if (!watched_script_.empty() && text.ends_with(watched_script_)) return false;
    const ShellScript script = parse_shell_script(text).value_or(ShellScript());
    return std::ranges::any_of(script.jobs, [&](const ShellJob& job) {
      return job.is_substitution || find_named_output(expand_job_text(script, job));
    });
  };
  for (const OrphanFailure& failure : failures) {
    if (is_intended_signal(failure.exit_code) || reported_processes_.contains(failure.process)) continue;
    if (!error_.empty() || sandbox_.get_declared_output_count() == 0) continue;
    const bool is_early = !outputs_;
    // The first process of a container is killed when its parent exits.
    if (is_early && get_fatal_signal(failure.exit_code, 0) == SIGKILL && read_oom_kill_count() == oom_kill_count_)
      continue;
    // A server may answer the command's last `kill` with code 1.
    if (failure.exit_code == 1 &&
        (has_answer_code(failure.program_name) || (is_early && search_command(has_kill_command)))) {
      continue;
    }
    const bool may_be_writer =
        is_early ? !have_ended_before_command : may_be_incomplete() || scan_outputs().digests != outputs_->digests;
    if (!may_be_writer && !search_command(has_unwatched_writer)) continue;
    suspect_ = describe_process(failure.process, failure.program_name);
    error_ = describe_failure(describe_exit(failure.exit_code));
  }
}

std::string BackgroundWaiter::describe_failure(const std::string& state) const {
  const std::string output =
      unfinished_output_ ? "out/" + sandbox_.get_spec().output_names(*unfinished_output_) : "an output";
  return fmt::format("{} may be incomplete: the command exited with code 0, and its background {} {}", output, suspect_,
                     state);
}

void BackgroundWaiter::wait_for_processes() {
  const TimeUs timeout_us = compute_background_timeout(get_time_us() - sandbox_.started_at_us);
  has_waited_ = true;
  check_orphan_failures(/*have_ended_before_command=*/true);
  TimeUs window_end_us = kFirstWindowUs;
  TimeUs last_work_us = 0;
  int busy_balance = 0;  // The busy samples of the window, less the idle ones.
  for (TimeUs interval_us = kMillisecond;; interval_us = std::min(2 * interval_us, kMaxSampleIntervalUs)) {
    if (sandbox_.process.wait_for_kill(interval_us)) {
      error_ = "the attempt was killed while it had background processes";
      return;
    }
    const bool has_processes = launcher_.has_orphans(sandbox_.process);
    check_orphan_failures(/*have_ended_before_command=*/false);
    if (!error_.empty() || !has_processes) return;
    if (launcher_.get_supervisor().are_tasks_frozen()) continue;
    const ProcessSet processes = launcher_.list_processes(sandbox_.process);
    busy_balance += std::ranges::any_of(processes, is_process_busy) ? 1 : -1;
    waited_us_ += interval_us;
    if (waited_us_ < window_end_us) continue;

    window_end_us = waited_us_ + kWindowUs;
    const bool was_unfinished = may_be_incomplete();
    inspect_processes(processes);
    const bool is_busy = std::exchange(busy_balance, 0) >= 0;
    const bool is_working = is_busy && (unfinished_output_ || uses_task_data_ || waited_us_ < kBusyDaemonTimeoutUs);
    if (is_working || have_outputs_changed_ || (was_unfinished && !may_be_incomplete())) last_work_us = waited_us_;
    const bool is_idle = waited_us_ - last_work_us >= (may_be_incomplete() ? kIdleWriterTimeoutUs : kIdleTimeoutUs);
    if (!is_idle && waited_us_ < timeout_us) continue;
    has_stopped_waiting_ = true;
    if (!is_idle || may_be_incomplete()) {
      error_ = describe_failure(fmt::format(
          "was still running {} later; let the command wait for that process or end it", format_duration(waited_us_)));
    }
    return;
  }
}

std::string BackgroundWaiter::check_outputs() {
  check_job_failures();
  if (!watched_script_.empty()) ::unlink(get_job_log_path().c_str());
  if (!error_.empty() || !has_stopped_waiting_) return error_;
  unfinished_output_ = update_outputs();
  if (unfinished_output_) error_ = describe_failure("or one beside it was writing when it was killed");
  return error_;
}

}  // namespace handoff::worker
