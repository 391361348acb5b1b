#include "runtime/machine_limits.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>

#include "base/file.h"
#include "base/parallel.h"
#include "runtime/process_tree.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

constexpr char kOomKillLabel[] = "\noom_kill ";

// Returns the directories of this process's cgroups for `controller`, and those of their ancestors. A container may
// have only its own cgroup, as the root of the hierarchy, so some may not exist.
std::vector<fs::path> list_cgroups(const std::string& controller) {
  std::vector<fs::path> directories;
  for (absl::string_view line : absl::StrSplit(read_file("/proc/self/cgroup").value_or(""), '\n')) {
    // HIERARCHY:CONTROLLERS:PATH, where version 2 has no controllers.
    const Words fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const Words controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && std::ranges::count(controllers, controller) == 0) continue;
    directories.push_back(fs::path("/sys/fs/cgroup") / (fields[1].empty() ? "" : controller));
    for (const fs::path& name : fs::path(fields[2]).relative_path()) directories.push_back(directories.back() / name);
  }
  return directories;
}

// Returns nothing for a missing file, and for "max" and "-1", which mean no limit.
std::optional<uint64_t> read_number(const fs::path& path, size_t word_index = 0) {
  const Words words = absl::StrSplit(read_file(path).value_or(""), ' ');
  uint64_t number = 0;
  if (word_index >= words.size() || !absl::SimpleAtoi(words[word_index], &number) || number == 0) return std::nullopt;
  return number;
}

// Returns the file that counts the out-of-memory kills of the smallest set of processes that includes the tasks.
fs::path find_oom_kill_counter() {
  fs::path counter = "/proc/vmstat";
  for (const fs::path& cgroup : list_cgroups("memory")) {
    for (const char* name : {"memory.events", "memory.oom_control"}) {
      if (read_file(cgroup / name).value_or("").find(kOomKillLabel) != std::string::npos) counter = cgroup / name;
    }
  }
  return counter;
}

}  // namespace

uint64_t read_oom_kill_count() {
  static const fs::path kCounter = find_oom_kill_counter();
  return parse_labeled_number(read_file(kCounter).value_or(""), kOomKillLabel);
}

uint32_t read_cpu_limit() {
  uint64_t cpus = count_usable_cpus();
  const auto apply_quota = [&](std::optional<uint64_t> quota_us, std::optional<uint64_t> period_us) {
    if (quota_us && period_us) cpus = std::min(cpus, (*quota_us + *period_us - 1) / *period_us);
  };
  for (const fs::path& cgroup : list_cgroups("cpu")) {
    apply_quota(read_number(cgroup / "cpu.max"), read_number(cgroup / "cpu.max", 1));
    apply_quota(read_number(cgroup / "cpu.cfs_quota_us"), read_number(cgroup / "cpu.cfs_period_us"));
  }
  return cpus;
}

uint64_t read_memory_limit() {
  uint64_t limit_bytes = uint64_t(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE);
  for (const fs::path& cgroup : list_cgroups("memory")) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      limit_bytes = std::min(limit_bytes, read_number(cgroup / name).value_or(limit_bytes));
    }
  }
  return limit_bytes;
}

uint64_t read_busy_time_us() {
  // Under a quota, the CPUs of the mask also run the programs of other users.
  static const bool kHasQuota = read_cpu_limit() < count_usable_cpus();
  cpu_set_t cpus;
  if (kHasQuota || ::sched_getaffinity(0, sizeof(cpus), &cpus) != 0) return 0;
  uint64_t busy_ticks = 0;
  std::ifstream stream("/proc/stat");
  for (std::string line; std::getline(stream, line) && line.starts_with("cpu");) {
    // After the label: user, nice, system, idle, iowait, irq, softirq and steal. The total's label has no number.
    const Words words = absl::StrSplit(line, ' ');
    if (int cpu = 0; !absl::SimpleAtoi(words[0].substr(3), &cpu) || !CPU_ISSET(cpu, &cpus)) continue;
    for (const size_t index : {1, 2, 3, 6, 7, 8}) busy_ticks += std::stoull(words.at(index));
  }
  return busy_ticks * 1'000'000 / static_cast<uint64_t>(::sysconf(_SC_CLK_TCK) * CPU_COUNT(&cpus));
}

}  // namespace handoff::worker
