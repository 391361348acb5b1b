#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "base/cancellation.h"
#include "base/parallel.h"

namespace handoff {

// For requests whose time is a round trip.
inline constexpr size_t kSmallRequestConcurrency = 64;
// Each large file uses several connections and their buffers.
inline constexpr size_t kConcurrentFileCount = 8;

// Like run_in_parallel, within the caller's CancellationScope. The first error cancels the other calls and is returned.
inline absl::Status run_until_error(size_t count, size_t thread_count,
                                    absl::FunctionRef<absl::Status(size_t index)> function) {
  std::stop_source stop;
  const std::stop_callback forward_stop(CancellationScope::get_token(), [&] { stop.request_stop(); });
  std::mutex mutex;
  absl::Status first_error;
  run_in_parallel(count, thread_count, [&](size_t index) {
    const CancellationScope scope(stop.get_token());
    const absl::Status status = stop.stop_requested() ? CancellationScope::check_token() : function(index);
    if (status.ok()) return;
    const std::lock_guard lock(mutex);
    first_error.Update(status);
    stop.request_stop();
  });
  return first_error;
}

}  // namespace handoff
