// Queries about processes, from /proc. A process may exit at any time, so the results are snapshots.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace handoff::worker {

// Parses the contents of /proc/PID/task/TID/children.
std::vector<pid_t> parse_process_ids(std::string_view text);

std::vector<pid_t> list_all_processes();

// Returns the members of these sessions.
std::vector<pid_t> list_session_members(const std::set<pid_t>& sessions);

// Returns `roots` and all their descendants.
std::set<pid_t> list_process_trees(std::vector<pid_t> roots);

// Returns the start time of the process on the clock of get_time_us, rounded up to a clock tick.
std::optional<TimeUs> read_start_time(pid_t process);

// Returns the anonymous and shared memory of the processes. With `is_proportional`, a page that several processes map
// counts once, which is slower to measure.
uint64_t measure_memory(const std::set<pid_t>& processes, bool is_proportional);

// The number of processes that the kernel has killed for lack of memory since boot.
uint64_t read_oom_kill_count();

}  // namespace handoff::worker
