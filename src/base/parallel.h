#pragma once

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <system_error>
#include <thread>
#include <vector>

namespace handoff {

// The CPUs in the affinity mask of this process.
inline uint32_t count_usable_cpus() {
  cpu_set_t cpus;
  return ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : ::sysconf(_SC_NPROCESSORS_ONLN);
}

// Calls function(index) for each index below `count`, on at most `thread_count` threads including the caller's.
template <typename Function>
void run_in_parallel(size_t count, size_t thread_count, const Function& function) {
  std::atomic<size_t> next_index = 0;
  const auto run_calls = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) function(index);
  };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < std::min(count, thread_count)) threads.emplace_back(run_calls);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): at the process limit, fewer threads suffice.
  }
  run_calls();
}

}  // namespace handoff
