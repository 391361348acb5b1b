#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

namespace handoff {

// Calls function(index) for each index below `count`, on at most `thread_count` threads including the caller's.
template <typename Function>
void run_in_parallel(size_t count, size_t thread_count, const Function& function) {
  std::atomic<size_t> next_index = 0;
  const auto run_calls = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) function(index);
  };
  std::vector<std::jthread> threads;
  for (size_t started = 1; started < std::min(count, thread_count); ++started) threads.emplace_back(run_calls);
  run_calls();
}

}  // namespace handoff
