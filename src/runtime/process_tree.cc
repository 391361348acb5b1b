#include "runtime/process_tree.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

#include "base/file.h"

namespace handoff::worker {
namespace {

std::string read_text(const std::string& path) { return read_file(path).value_or(""); }

std::vector<pid_t> list_numeric_entries(const std::string& directory) {
  std::vector<pid_t> ids;
  for (const std::string& name : list_directory(directory).value_or(std::vector<std::string>())) {
    if (pid_t id = 0; absl::SimpleAtoi(name, &id)) ids.push_back(id);
  }
  return ids;
}

// Returns the number that follows `label` in `text`, or 0.
uint64_t parse_labeled_number(const std::string& text, const std::string& label) {
  const size_t offset = text.find(label);
  return offset == std::string::npos ? 0 : std::strtoull(text.c_str() + offset + label.size(), nullptr, 10);
}

}  // namespace

std::vector<pid_t> parse_process_ids(std::string_view text) {
  std::vector<pid_t> ids;
  for (absl::string_view word : absl::StrSplit(absl::string_view(text.data(), text.size()), ' ')) {
    if (pid_t id = 0; absl::SimpleAtoi(word, &id)) ids.push_back(id);
  }
  return ids;
}

std::vector<pid_t> list_all_processes() { return list_numeric_entries("/proc"); }

std::vector<pid_t> list_session_members(const std::set<pid_t>& sessions) {
  std::vector<pid_t> processes = list_all_processes();
  std::erase_if(processes, [&](pid_t process) { return !sessions.contains(::getsid(process)); });
  return processes;
}

std::set<pid_t> list_process_trees(std::vector<pid_t> roots) {
  std::set<pid_t> processes;
  while (!roots.empty()) {
    const pid_t process = roots.back();
    roots.pop_back();
    if (!processes.insert(process).second) continue;
    for (pid_t thread : list_numeric_entries(fmt::format("/proc/{}/task", process))) {
      for (pid_t child : parse_process_ids(read_text(fmt::format("/proc/{}/task/{}/children", process, thread)))) {
        roots.push_back(child);
      }
    }
  }
  return processes;
}

std::optional<TimeUs> read_start_time(pid_t process) {
  // proc(5): starttime is field 22, and field 2 is the command in parentheses, which may contain anything.
  constexpr size_t kStartTimeIndex = 22 - 2;
  const std::string text = read_text(fmt::format("/proc/{}/stat", process));
  const std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 1), ' ');
  int64_t tick_count = 0;
  if (fields.size() <= kStartTimeIndex || !absl::SimpleAtoi(fields[kStartTimeIndex], &tick_count)) return std::nullopt;
  return (tick_count + 1) * (kSecond / ::sysconf(_SC_CLK_TCK));
}

uint64_t measure_memory(const std::set<pid_t>& processes, bool is_proportional) {
  const std::string prefix = is_proportional ? "\nPss_" : "\nRss";
  uint64_t total_kib = 0;
  for (pid_t process : processes) {
    const std::string text =
        read_text(fmt::format("/proc/{}/{}", process, is_proportional ? "smaps_rollup" : "status"));
    total_kib += parse_labeled_number(text, prefix + "Anon:") + parse_labeled_number(text, prefix + "Shmem:");
  }
  return total_kib << 10;
}

uint64_t read_oom_kill_count() { return parse_labeled_number(read_text("/proc/vmstat"), "\noom_kill "); }

}  // namespace handoff::worker
