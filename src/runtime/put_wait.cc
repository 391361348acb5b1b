#include "runtime/put_wait.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/shortage.h"
#include "base/units.h"
#include "runtime/background_waiter.h"
#include "runtime/container_shell.h"
#include "runtime/process_tag.h"
#include "runtime/process_tree.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kSampleIntervalUs = 50 * kMillisecond;
// A process that was started this recently may not have opened its file yet.
constexpr TimeUs kNewProcessAgeUs = 15 * kSecond;

using WrittenFiles = std::map<std::string, pid_t>;  // A writer by path.

bool is_within(const OpenFile& file, const std::string& root) {
  return file.target == root || file.target.starts_with(root + "/");
}

// Returns `process` and its ancestors in the attempt.
std::vector<pid_t> list_callers(pid_t process) {
  std::vector<pid_t> callers = {process};
  for (pid_t parent; (parent = read_parent(callers.back())) != 0 && is_in_own_attempt(parent);)
    callers.push_back(parent);
  return callers;
}

bool is_put_of(pid_t process, const std::string& root) {
  const std::vector<std::string> arguments = read_arguments(process);
  if (arguments.size() < 4 || arguments[1] != "put") return false;
  const std::filesystem::path directory = read_working_directory(process);
  return std::any_of(arguments.begin() + 3, arguments.end(), [&](const std::string& argument) {
    std::error_code error;
    return std::filesystem::equivalent(directory / argument, root, error);
  });
}

// Returns the processes that wait for a put of `root`: `callers`, those of concurrent puts, and the processes that read
// their output through pipes.
ProcessSet list_waiting_processes(std::vector<pid_t> callers, const std::vector<pid_t>& processes,
                                  const std::string& root) {
  for (pid_t process : processes) {
    if (is_put_of(process, root)) std::ranges::copy(list_callers(process), std::back_inserter(callers));
  }
  std::multimap<std::string, pid_t> readers;
  for (pid_t process : processes) readers.emplace(read_descriptor_target(process, STDIN_FILENO), process);
  ProcessSet waiting;
  for (std::vector<pid_t> pending = std::move(callers); !pending.empty();) {
    const pid_t process = pending.back();
    pending.pop_back();
    if (!waiting.insert(process).second) continue;
    for (const OpenFile& file : list_open_files(process)) {
      if (!file.target.starts_with("pipe:") || !is_open_for_writing(file)) continue;
      for (auto [reader, end] = readers.equal_range(file.target); reader != end; ++reader)
        pending.push_back(reader->second);
    }
  }
  return waiting;
}

// `root` is a canonical path. Every process may have inherited `inherited_files`, so those count only as the stdout of
// a process outside `waiting_processes`.
WrittenFiles find_written_files(const std::vector<pid_t>& processes, const std::string& root,
                                const WrittenFiles& inherited_files = {}, const ProcessSet& waiting_processes = {}) {
  WrittenFiles files;
  for (pid_t process : processes) {
    for (const OpenFile& file : list_open_files(process)) {
      if (!is_within(file, root)) continue;
      const bool may_write = file.descriptor == STDOUT_FILENO && !waiting_processes.contains(process);
      if (inherited_files.contains(file.target) && !may_write) continue;
      const std::optional<struct stat> status = stat_if_writable(file);
      if (status && S_ISREG(status->st_mode)) files[file.target] = process;
    }
  }
  return files;
}

// Whether the process is a shell or names the file at `root`, and is new or has outlived the writers of its stdin. One
// that reads the file or runs a put is exempt, and so are its ancestors.
bool may_open_later(pid_t process, const std::string& root) {
  static const std::set<std::string> kShells = {"sh", "bash", "dash", "ksh", "zsh"};
  const std::vector<std::string> arguments = read_arguments(process);
  if (arguments.size() > 2 && arguments[2].starts_with(kContainerScriptPrefix)) return false;
  const std::string file_name = std::filesystem::path(root).filename();
  const auto names_file = [&](const std::string& argument) { return argument.find(file_name) != argument.npos; };
  // A live process has no arguments during execve.
  const bool is_candidate = arguments.empty() ? !has_exited(process)
                                              : kShells.contains(std::filesystem::path(arguments[0]).filename()) ||
                                                    std::ranges::any_of(arguments, names_file);
  if (!is_candidate) return false;
  const bool is_new = get_time_us() - read_start_time(process).value_or(0) < kNewProcessAgeUs;
  if (!is_new && !is_broken_pipe(process, STDIN_FILENO)) return false;
  return std::ranges::none_of(list_process_trees({process}), [&](pid_t member) {
    const std::vector<std::string> member_arguments = read_arguments(member);
    return (member_arguments.size() > 1 && member_arguments[1] == "put") ||
           std::ranges::any_of(list_open_files(member),
                               [&](const OpenFile& file) { return is_within(file, root) && !stat_if_writable(file); });
  });
}

}  // namespace

absl::Status wait_for_writers(const std::filesystem::path& path, uint64_t background_timeout_ms) {
  const ShortageScope shortage;
  std::error_code error;
  const std::string root = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  // Opening the file reports the error, and the writer of a pipe waits for its reader.
  if (error || std::filesystem::is_other(path, error)) return absl::OkStatus();
  const std::vector<pid_t> callers = list_callers(read_own_process_id());
  const WrittenFiles inherited_files = find_written_files(callers, root);
  const TimeUs now_us = get_time_us();
  const TimeUs timeout_us =
      compute_background_timeout(background_timeout_ms, now_us - read_start_time(callers.back()).value_or(now_us));

  // The sum of the intervals leaves out the time in which the task is frozen.
  for (TimeUs waited_us = 0;; waited_us += kSampleIntervalUs) {
    std::vector<pid_t> processes = list_all_processes();
    std::erase_if(processes, [&](pid_t process) { return process == callers.front() || !is_in_own_attempt(process); });
    const WrittenFiles files =
        find_written_files(processes, root, inherited_files,
                           inherited_files.empty() ? ProcessSet() : list_waiting_processes(callers, processes, root));
    std::erase_if(processes, [&](pid_t process) { return std::ranges::count(callers, process) > 0; });
    const auto opener = std::ranges::find_if(processes, [&](pid_t process) { return may_open_later(process, root); });
    if (files.empty() && opener == processes.end()) return shortage.get_status();
    if (waited_us >= timeout_us) {
      return absl::FailedPreconditionError(fmt::format(
          "{} may be incomplete: {} {} after background_timeout={}; wait for that process or end it", path.string(),
          describe_process(files.empty() ? *opener : files.begin()->second),
          files.empty() ? "may still open it" : "still has it open for writing", format_duration(timeout_us)));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(kSampleIntervalUs));
  }
}

}  // namespace handoff::worker
