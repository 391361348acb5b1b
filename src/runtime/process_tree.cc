#include "runtime/process_tree.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/file.h"

namespace handoff::worker {
namespace {

// Field numbers of /proc/PID/stat, as in proc(5).
constexpr size_t kFlagsField = 9;
constexpr size_t kStartTimeField = 22;
constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING.

std::string read_text(const std::string& path) { return read_file(path).value_or(""); }

std::vector<pid_t> parse_numbers(const std::vector<std::string>& words) {
  std::vector<pid_t> ids;
  for (const std::string& word : words) {
    if (pid_t id = 0; absl::SimpleAtoi(word, &id)) ids.push_back(id);
  }
  return ids;
}

std::vector<pid_t> list_numeric_entries(const std::string& directory) {
  return parse_numbers(list_directory(directory).value_or(std::vector<std::string>()));
}

std::string read_link(const std::string& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error);
}

// Returns nothing if the process is gone.
std::optional<uint64_t> read_stat_field(pid_t process, pid_t thread, size_t field_number) {
  // Field 2 is the command in parentheses, which may contain anything.
  const std::string text = read_text(fmt::format("/proc/{}/task/{}/stat", process, thread));
  const std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 1), ' ');
  uint64_t number = 0;
  if (field_number - 2 >= fields.size() || !absl::SimpleAtoi(fields[field_number - 2], &number)) return std::nullopt;
  return number;
}

// Returns a thread that has not begun to exit, with preference for the main one. After the main thread's pthread_exit,
// /proc/PID shows neither memory nor descriptors, and /proc/THREAD shows both.
std::optional<pid_t> find_live_thread(pid_t process) {
  for (const pid_t thread : list_threads(process)) {
    if ((read_stat_field(process, thread, kFlagsField).value_or(kExitingFlag) & kExitingFlag) == 0) return thread;
  }
  return std::nullopt;
}

// `text` is /proc/PID/status with prefix="\nRss", or smaps_rollup with prefix="\nPss_".
uint64_t parse_memory_bytes(const std::string& text, const std::string& prefix) {
  return (parse_labeled_number(text, prefix + "Anon:") + parse_labeled_number(text, prefix + "Shmem:")) << 10;
}

}  // namespace

uint64_t parse_labeled_number(const std::string& text, const std::string& label, int base) {
  const size_t offset = text.find(label);
  return offset == std::string::npos ? 0 : std::strtoull(text.c_str() + offset + label.size(), nullptr, base);
}

std::vector<pid_t> list_threads(pid_t process) { return list_numeric_entries(fmt::format("/proc/{}/task", process)); }

std::vector<pid_t> parse_process_ids(const std::string& text) { return parse_numbers(absl::StrSplit(text, ' ')); }

std::vector<pid_t> list_all_processes() { return list_numeric_entries("/proc"); }

ProcessSet list_process_trees(std::vector<pid_t> roots) {
  ProcessSet processes;
  while (!roots.empty()) {
    const pid_t process = roots.back();
    roots.pop_back();
    if (!processes.insert(process).second) continue;
    for (pid_t thread : list_threads(process)) {
      for (pid_t child : parse_process_ids(read_text(fmt::format("/proc/{}/task/{}/children", process, thread)))) {
        roots.push_back(child);
      }
    }
  }
  return processes;
}

std::optional<TimeUs> read_start_time(pid_t process) {
  const std::optional<uint64_t> tick_count = read_stat_field(process, process, kStartTimeField);
  if (!tick_count) return std::nullopt;
  return static_cast<TimeUs>(*tick_count + 1) * (kSecond / ::sysconf(_SC_CLK_TCK));
}

pid_t read_parent(pid_t process) {
  return static_cast<pid_t>(parse_labeled_number(read_text(fmt::format("/proc/{}/status", process)), "\nPPid:"));
}

bool has_exited(pid_t process) { return !find_live_thread(process); }

std::string read_program_name(pid_t process) {
  return std::string(absl::StripTrailingAsciiWhitespace(read_text(fmt::format("/proc/{}/comm", process))));
}

std::vector<std::string> read_arguments(pid_t process) {
  return absl::StrSplit(read_text(fmt::format("/proc/{}/cmdline", process)), '\0', absl::SkipEmpty());
}

std::string read_working_directory(pid_t process) { return read_link(fmt::format("/proc/{}/cwd", process)); }

std::string read_descriptor_target(pid_t process, int descriptor) {
  return read_link(fmt::format("/proc/{}/fd/{}", process, descriptor));
}

std::vector<OpenFile> list_open_files(pid_t process) {
  std::vector<OpenFile> files;
  pid_t thread = process;
  std::vector<int> descriptors = list_numeric_entries(fmt::format("/proc/{}/fd", thread));
  if (descriptors.empty()) {
    thread = find_live_thread(process).value_or(process);
    descriptors = list_numeric_entries(fmt::format("/proc/{}/fd", thread));
  }
  for (int descriptor : descriptors) {
    const std::string link_path = fmt::format("/proc/{}/fd/{}", thread, descriptor);
    files.push_back({descriptor, link_path, read_link(link_path)});
  }
  return files;
}

bool is_open_for_writing(const OpenFile& file) {
  struct stat status;
  return ::lstat(file.link_path.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

std::optional<struct stat> stat_if_writable(const OpenFile& file) {
  struct stat status;
  return is_open_for_writing(file) && ::stat(file.link_path.c_str(), &status) == 0 ? std::optional(status)
                                                                                   : std::nullopt;
}

MemoryUsage measure_memory(const ProcessSet& processes) {
  MemoryUsage usage;
  for (pid_t process : processes) {
    std::string status = read_text(fmt::format("/proc/{}/status", process));
    if (status.find("\nRssAnon:") == std::string::npos) {
      status = read_text(fmt::format("/proc/{}/status", find_live_thread(process).value_or(process)));
    }
    usage.total_bytes += parse_memory_bytes(status, "\nRss");
    usage.has_shared_memory |= parse_labeled_number(status, "\nRssShmem:") > 0;
    usage.max_mapped_file_bytes =
        std::max(usage.max_mapped_file_bytes, parse_labeled_number(status, "\nRssFile:") << 10);
  }
  return usage;
}

bool shares_memory_with_parent(pid_t process) {
  return ::syscall(SYS_kcmp, process, read_parent(process), KCMP_VM, 0, 0) == 0;
}

uint64_t measure_distinct_memory(const ProcessSet& processes) {
  uint64_t total_bytes = 0;
  uint64_t max_unreadable_bytes = 0;
  for (pid_t process : processes) {
    // After vfork(2), a child reports the whole address space of its parent as its own.
    const pid_t thread = find_live_thread(process).value_or(process);
    if (shares_memory_with_parent(thread)) continue;
    // Only root can read that of a process that is not dumpable, such as a set-group-ID program.
    const absl::StatusOr<std::string> text = read_file(fmt::format("/proc/{}/smaps_rollup", thread));
    if (text.ok()) {
      total_bytes += parse_memory_bytes(*text, "\nPss_");
    } else {
      max_unreadable_bytes = std::max(max_unreadable_bytes, measure_memory({process}).total_bytes);
    }
  }
  // Both are lower bounds. Their sum is none, because any of the processes may share pages.
  return std::max(total_bytes, max_unreadable_bytes);
}

uint64_t read_own_peak_resident_bytes() {
  return parse_labeled_number(read_text("/proc/self/status"), "\nVmHWM:") << 10;
}

}  // namespace handoff::worker
