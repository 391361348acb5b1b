#include "runtime/reaper/verdict.h"

#include <sys/wait.h>

#include <csignal>

#include "runtime/reaper/tree_stamp.h"

namespace handoff::reaper {
namespace {

constexpr int64_t kMinDefaultTimeoutMs = 600'000;
constexpr int64_t kListIntervalUs = 1'000'000;
constexpr int64_t kMaxSubshellStartUs = 1'000'000;
constexpr int kSignalExitCodeBase = 128;
// A process beyond these limits gets no exemption.
constexpr size_t kMaxProcessCount = 8192;
constexpr size_t kMaxOpenFileCount = 1024;

template <typename Element, size_t kCapacity>
class FixedSet {
 public:
  // Returns false if the set is full.
  bool insert_element(Element element) {
    if (has_element(element)) return true;
    if (size_ == kCapacity) return false;
    elements_[size_++] = element;
    return true;
  }
  bool has_element(Element element) const { return std::ranges::count(get_elements(), element) > 0; }
  std::span<const Element> get_elements() const { return {elements_.data(), size_}; }

 private:
  std::array<Element, kCapacity> elements_;
  size_t size_ = 0;
};

// Calls `function` for the orphans and their descendants. Returns false if it may have omitted some.
template <typename Function>
bool visit_processes(Subreaper& subreaper, const Function& function) {
  std::array<int, kMaxProcessCount> orphans;
  const std::optional<size_t> count = subreaper.list_orphans(orphans);
  bool is_complete = count && *count <= orphans.size();
  for (size_t index = 0; index < std::min(count.value_or(0), orphans.size()); ++index)
    is_complete &= visit_process_tree(orphans[index], function);
  return is_complete;
}

// The state at the command's exit, on which the two exemptions depend.
class ExitSnapshot {
 public:
  ExitSnapshot(Subreaper& subreaper, const TaskPaths& paths) : output_directory_(paths.output_directory) {
    // A process whose parent exits during the first pass can move to a list that this pass has already read.
    bool knows_open_files = true;
    for (int pass = 0; pass < 2; ++pass) {
      knows_open_files &= visit_processes(subreaper, [&](long process) {
        if (is_being_killed(process)) {
          killed_processes_.insert_element(static_cast<int>(read_local_id(process)));
        } else if (find_inner_pipe(process, "fd/1", paths) == 0 && !is_exiting(process)) {
          has_background_job_ = true;
        }
        knows_open_files &= add_writable_files(process) || is_exiting(process);
      });
    }
    if (knows_open_files) output_stamp_ = compute_tree_stamp(output_directory_, writable_inodes_.get_elements());
    if (has_background_job_) find_abandoned_producers(subreaper, paths);
  }

  // Whether the process has died of a signal that it already had at the command's exit, as after `kill $!`.
  bool was_killed_by_command(int process, int wait_status) const {
    return WIFSIGNALED(wait_status) && (WTERMSIG(wait_status) == SIGTERM || WTERMSIG(wait_status) == SIGKILL) &&
           killed_processes_.has_element(process);
  }

  // Whether no output was open for writing at the command's exit, and none has changed since.
  bool are_outputs_untouched() const { return output_stamp_ && output_stamp_ == compute_tree_stamp(output_directory_); }

  // Whether anything but the producers of a `<(...)` was left. The last stage of any other pipeline writes to a file, a
  // device or a log.
  bool has_background_job() const { return has_background_job_; }

  // Whether the process was not started with `&`, and its stdout was the stdin of no remaining process, as for a
  // `<(...)` whose reader has ended. Its SIGPIPE then affects no background job, such as a filter of the logs.
  bool is_abandoned_producer(int process) const { return abandoned_producers_.has_element(process); }

 private:
  // Returns the inode of the pipe at /proc/PROCESS/NAME, or 0 if that is a log or no pipe.
  static uint64_t find_inner_pipe(long process, std::string_view name, const TaskPaths& paths) {
    struct stat file {};
    const bool is_pipe =
        read_file_status(AT_FDCWD, format_process_path(process, name).c_str(), file) == 0 && S_ISFIFO(file.st_mode);
    return is_pipe && std::ranges::count(paths.log_inodes, file.st_ino) == 0 ? file.st_ino : 0;
  }

  void find_abandoned_producers(Subreaper& subreaper, const TaskPaths& paths) {
    // A subshell that has just been forked has not redirected its stdout yet.
    constexpr timespec kInterval = {0, 1'000'000};
    const int64_t deadline_us = read_monotonic_time_us() + kMaxSubshellStartUs;
    FixedSet<uint64_t, kMaxOpenFileCount> stdin_inodes;
    bool knows_readers = true;
    knows_readers &= visit_processes(subreaper, [&](long process) {
      while (is_runnable_subshell(process) && !is_asynchronous(process) &&
             find_inner_pipe(process, "fd/1", paths) == 0 && read_monotonic_time_us() < deadline_us)
        call_kernel(SYS_nanosleep, &kInterval, 0);
      if (!stdin_inodes.insert_element(find_inner_pipe(process, "fd/0", paths))) knows_readers = false;
    });
    if (!knows_readers) return;
    visit_processes(subreaper, [&](long process) {
      const uint64_t inode = find_inner_pipe(process, "fd/1", paths);
      if ((inode != 0 ? !stdin_inodes.has_element(inode) : is_exiting(process)) && !is_asynchronous(process))
        abandoned_producers_.insert_element(static_cast<int>(read_local_id(process)));
    });
  }

  // Returns false if it may have missed a file. An overlay changes the device number, so only the inode number counts.
  bool add_writable_files(long process) {
    const File directory(AT_FDCWD, format_process_path(process, "fd").c_str(), O_RDONLY);
    bool has_added_all = true;
    const bool is_read = directory.visit_entries([&](const char* name) {
      struct stat link {};  // Its mode shows how the file is open.
      struct stat file {};
      if (read_file_status(directory.get_descriptor(), name, link, AT_SYMLINK_NOFOLLOW) == 0 &&
          (link.st_mode & S_IWUSR) != 0 && read_file_status(directory.get_descriptor(), name, file) == 0 &&
          S_ISREG(file.st_mode)) {
        has_added_all &= writable_inodes_.insert_element(file.st_ino);
      }
    });
    return is_read && has_added_all;
  }

  const char* const output_directory_;
  bool has_background_job_ = false;
  FixedSet<int, kMaxProcessCount> killed_processes_;
  FixedSet<int, kMaxProcessCount> abandoned_producers_;
  FixedSet<uint64_t, kMaxOpenFileCount> writable_inodes_;
  std::optional<uint64_t> output_stamp_;  // Empty if an output may have been open for writing.
};

void update_process_names(Subreaper& subreaper, Verdict& verdict) {
  ProcessNames names;
  visit_processes(subreaper, [&](long process) { append_process_name(process, names); });
  if (names.size > 0 || verdict.process_names.size == 0)
    verdict.process_names = names.size > 0 ? names : names.append_text("processes");
}

}  // namespace

int get_shell_exit_code(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : kSignalExitCodeBase + WTERMSIG(wait_status);
}

Verdict wait_for_orphans(Subreaper& subreaper, const BackgroundPolicy& policy, int64_t command_run_time_us,
                         const TaskPaths& paths) {
  using EventKind = Subreaper::Event::Kind;
  Verdict verdict;
  if (policy.kills_processes) return verdict;
  const ExitSnapshot snapshot(subreaper, paths);
  update_process_names(subreaper, verdict);
  const uint64_t timeout_ms =
      policy.timeout_ms != 0 ? policy.timeout_ms : std::max(kMinDefaultTimeoutMs, command_run_time_us / 1000);
  // The verdict if the outputs turn out to be touched. It waits for the end, because they may still change.
  std::optional<Verdict> broken_pipe_verdict;
  bool has_broken_job = false;
  int64_t waited_us = 0;
  int64_t listed_at_us = 0;
  for (int64_t now_us = read_monotonic_time_us();;) {
    const Subreaper::Event event = subreaper.wait_for_event();
    if (event.kind == EventKind::kFinished) {
      if (!broken_pipe_verdict) return verdict;
      if (!snapshot.are_outputs_untouched()) return *broken_pipe_verdict;
      broken_pipe_verdict->kind = Verdict::Kind::kBackgroundPipeBroken;
      broken_pipe_verdict->has_termination_signal = verdict.has_termination_signal;
      return has_broken_job ? *broken_pipe_verdict : verdict;
    }
    if (event.kind == EventKind::kCancelled) return {.kind = Verdict::Kind::kCancelled};
    // A subshell reports the signal that has ended its last program as an exit code.
    const int signal_number = get_shell_exit_code(event.wait_status) - kSignalExitCodeBase;
    verdict.has_termination_signal |= signal_number == SIGTERM || signal_number == SIGINT || signal_number == SIGHUP;
    if (event.wait_status != 0 && !policy.ignores_exits &&
        !snapshot.was_killed_by_command(event.process, event.wait_status)) {
      const Verdict failure{Verdict::Kind::kProcessFailed, verdict.has_termination_signal, event.process,
                            event.wait_status, verdict.process_names};
      if (signal_number != SIGPIPE) return failure;
      broken_pipe_verdict = failure;
      has_broken_job |= snapshot.has_background_job() && !snapshot.is_abandoned_producer(event.process);
    }
    // The reaper program is paused with its task, and notices that only as a long interval.
    const int64_t previous_us = now_us;
    now_us = read_monotonic_time_us();
    if (event.kind != EventKind::kPaused) waited_us += std::min(now_us - previous_us, 4 * Subreaper::kPollIntervalUs);
    const bool has_timed_out =
        event.kind == EventKind::kWaited && static_cast<uint64_t>(waited_us) / 1000 >= timeout_ms;
    if (!has_timed_out && waited_us < listed_at_us + kListIntervalUs) continue;
    update_process_names(subreaper, verdict);
    if (has_timed_out) {
      verdict.kind = Verdict::Kind::kTimedOut;
      return verdict;
    }
    listed_at_us = waited_us;
    const File list(AT_FDCWD, paths.background_list, O_WRONLY | O_CREAT | O_TRUNC | O_NONBLOCK);
    call_kernel(SYS_write, list.get_descriptor(), verdict.process_names.c_str(), verdict.process_names.size);
  }
}

}  // namespace handoff::reaper
