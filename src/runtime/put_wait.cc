#include "runtime/put_wait.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/file_time.h"
#include "base/units.h"
#include "runtime/background_waiter.h"
#include "runtime/process_tag.h"
#include "runtime/process_tree.h"
#include "runtime/shell_script.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kSampleIntervalUs = 50 * kMillisecond;

struct WrittenFile {
  pid_t writer = 0;
  int64_t modified_at_ns = 0;

  bool operator==(const WrittenFile&) const = default;
};
using WrittenFiles = std::map<std::string, WrittenFile>;  // By path.

bool is_within(const OpenFile& file, const std::string& root) {
  return file.target == root || file.target.starts_with(root + "/");
}

// Whether `spelling` occurs in the text as a whole component of a path.
bool names_path(std::string_view text, std::string_view spelling) {
  for (size_t offset = 0; (offset = find_word(text, spelling, offset)) != text.npos; ++offset) {
    const std::string_view before = text.substr(0, offset);
    const std::string_view after = text.substr(offset + spelling.size());
    const auto adjoins = [&](char character) { return before.ends_with(character) || after.starts_with(character); };
    if (!adjoins('.') && !adjoins('-')) return true;
  }
  return false;
}

// `root` is a canonical path.
WrittenFiles find_written_files(const std::vector<pid_t>& processes, const std::string& root) {
  WrittenFiles files;
  for (pid_t process : processes) {
    for (const OpenFile& file : list_open_files(process)) {
      if (!is_within(file, root)) continue;
      const std::optional<struct stat> status = stat_if_writable(file);
      if (status && S_ISREG(status->st_mode)) files[file.target] = {process, get_modification_time(*status)};
    }
  }
  return files;
}

// Returns the file's name, and the arguments with variables that may stand for it in the scripts of `callers`.
std::set<std::string> list_file_spellings(const std::filesystem::path& path, const std::vector<pid_t>& callers) {
  constexpr std::string_view kCommand = "handoff put";
  std::set<std::string> spellings = {path.filename()};
  for (pid_t caller : callers) {
    for (const std::string& text : read_process_strings(caller, "cmdline")) {
      for (size_t offset = 0; (offset = find_word(text, kCommand, offset)) != text.npos; ++offset) {
        const std::vector<std::string> words =
            absl::StrSplit(text.substr(offset, text.find_first_of(";&|)\n", offset) - offset), absl::ByAnyChar(" \""),
                           absl::SkipEmpty());
        if (words.back().find('$') != text.npos) spellings.insert(words.back());
      }
    }
  }
  return spellings;
}

// Returns a process that names the file at `root` and has yet to open it. One that reads the file or runs a put is
// exempt, and so are its ancestors.
std::optional<pid_t> find_future_writer(const std::vector<pid_t>& processes, const std::string& root,
                                        const std::set<std::string>& spellings) {
  const auto is_reader = [&](pid_t process) {
    const std::vector<std::string> arguments = read_process_strings(process, "cmdline");
    return (arguments.size() > 1 && arguments[1] == "put") ||
           std::ranges::any_of(list_open_files(process),
                               [&](const OpenFile& file) { return is_within(file, root) && !stat_if_writable(file); });
  };
  const auto names_file = [&](std::string_view text) {
    return std::ranges::any_of(spellings, [&](const std::string& spelling) { return names_path(text, spelling); });
  };
  const auto writer = std::ranges::find_if(processes, [&](pid_t process) {
    return std::ranges::none_of(list_process_trees({process}), is_reader) && search_program(process, names_file);
  });
  return writer == processes.end() ? std::nullopt : std::optional(*writer);
}

}  // namespace

absl::Status wait_for_writers(const std::filesystem::path& path) {
  std::error_code error;
  const std::string root = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  // Opening the file reports the error, and the writer of a pipe waits for its reader.
  if (error || std::filesystem::is_other(path, error)) return absl::OkStatus();
  std::vector<pid_t> callers = {::getpid()};
  for (pid_t parent; (parent = read_parent(callers.back())) != 0 && is_in_own_attempt(parent);)
    callers.push_back(parent);
  const WrittenFiles exempt_files = find_written_files(callers, root);
  const TimeUs now_us = get_time_us();
  const TimeUs timeout_us = compute_background_timeout(now_us - read_start_time(callers.back()).value_or(now_us));

  WrittenFiles previous_files;
  // The sum of the intervals leaves out the time in which the task is frozen.
  for (TimeUs waited_us = 0, last_work_us = 0;; waited_us += kSampleIntervalUs) {
    std::vector<pid_t> processes = list_all_processes();
    std::erase_if(processes, [&](pid_t process) { return process == callers.front() || !is_in_own_attempt(process); });
    WrittenFiles files = find_written_files(processes, root);
    std::erase_if(files, [&](const auto& entry) { return exempt_files.contains(entry.first); });
    std::erase_if(processes, [&](pid_t process) { return std::ranges::count(callers, process) > 0; });
    if (processes.empty()) return absl::OkStatus();
    const std::optional<pid_t> writer = files.empty()
                                            ? find_future_writer(processes, root, list_file_spellings(root, callers))
                                            : files.begin()->second.writer;
    if (!writer) return absl::OkStatus();
    if (files != previous_files || std::ranges::any_of(processes, is_process_busy)) last_work_us = waited_us;
    if (waited_us >= std::min(timeout_us, last_work_us + kIdleWriterTimeoutUs)) {
      return absl::FailedPreconditionError(
          fmt::format("{} may be incomplete: {} {} after {}; wait for that process or end it", path.string(),
                      describe_process(*writer), files.empty() ? "may still open it" : "still has it open for writing",
                      format_duration(waited_us)));
    }
    previous_files = std::move(files);
    std::this_thread::sleep_for(std::chrono::microseconds(kSampleIntervalUs));
  }
}

}  // namespace handoff::worker
