// Queries about processes, from /proc. A process may exit at any time, so the results are snapshots.
// Without a free descriptor it seems to be gone, so a caller that acts on that must check a ShortageScope.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace handoff::worker {

using ProcessSet = std::set<pid_t>;

// Parses the contents of /proc/PID/task/TID/children.
std::vector<pid_t> parse_process_ids(const std::string& text);

// Returns the number that follows `label` in `text`, or 0.
uint64_t parse_labeled_number(const std::string& text, const std::string& label, int base = 10);

std::vector<pid_t> list_all_processes();
std::vector<pid_t> list_threads(pid_t process);

// Returns `roots` and all their descendants.
ProcessSet list_process_trees(std::vector<pid_t> roots);

// Returns the start time of the process on the clock of get_time_us, rounded up to a clock tick.
std::optional<TimeUs> read_start_time(pid_t process);

// Returns 0 if the process is gone or has no parent.
pid_t read_parent(pid_t process);

// Whether the process is gone or has begun to exit.
bool has_exited(pid_t process);

std::vector<std::string> read_arguments(pid_t process);

// The first 15 bytes of the name of its program. Unlike the arguments, they outlast the exit.
std::string read_program_name(pid_t process);

// Returns "" if the process is gone or belongs to another user.
std::string read_working_directory(pid_t process);

// Returns OpenFile::target, or "" if the descriptor is closed.
std::string read_descriptor_target(pid_t process, int descriptor);

struct OpenFile {
  int descriptor = 0;
  std::string link_path;  // /proc/PID/fd/DESCRIPTOR.
  std::string target;     // A path, or text such as "pipe:[123]".
};

std::vector<OpenFile> list_open_files(pid_t process);

bool is_open_for_writing(const OpenFile& file);

// Returns the status of the file if it is open for writing.
std::optional<struct stat> stat_if_writable(const OpenFile& file);

struct MemoryUsage {
  uint64_t total_bytes = 0;            // Anonymous and shared memory. A page counts for each mapping of it.
  uint64_t max_mapped_file_bytes = 0;  // The most that one process has resident of mapped files.
  bool has_shared_memory = false;      // One process can map it several times, as Java's ZGC does.
};

MemoryUsage measure_memory(const ProcessSet& processes);

// Like MemoryUsage::total_bytes, but each page counts once. It takes time in proportion to the memory.
uint64_t measure_distinct_memory(const ProcessSet& processes);

// The peak of this process's address space. ru_maxrss also includes that of the program that spawned it.
uint64_t read_own_peak_resident_bytes();

bool shares_memory_with_parent(pid_t process);

}  // namespace handoff::worker
