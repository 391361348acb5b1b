#pragma once

#include <algorithm>

#include "base/cancellation.h"
#include "base/random.h"
#include "base/sleep.h"

namespace handoff {

// Calls `attempt`, which returns a Status or a StatusOr, until its code is not kUnavailable or `timeout_us` has passed
// since its first failure. The delays are random and grow exponentially. An attempt that has advanced `*progress`
// restarts both.
template <typename Attempt>
auto retry_while_unavailable(TimeUs timeout_us, const Attempt& attempt, const uint64_t* progress = nullptr)
    -> decltype(attempt()) {
  constexpr TimeUs kFirstDelayUs = 20 * kMillisecond;
  constexpr TimeUs kMaxDelayUs = 4 * kSecond;
  TimeUs deadline_us = 0;
  for (TimeUs delay_us = 0;; delay_us = std::min(2 * delay_us, kMaxDelayUs)) {
    const uint64_t earlier_progress = progress == nullptr ? 0 : *progress;
    auto result = attempt();
    if constexpr (std::is_same_v<decltype(result), absl::Status>) {
      if (!absl::IsUnavailable(result)) return result;
    } else {
      if (!absl::IsUnavailable(result.status())) return result;
    }
    if (delay_us == 0 || (progress != nullptr && *progress != earlier_progress)) {
      delay_us = kFirstDelayUs;
      deadline_us = get_time_us() + timeout_us;
    }
    if (get_time_us() >= deadline_us) return result;
    sleep_unless_stopped(CancellationScope::get_token(), delay_us / 2 + generate_random_id() % (delay_us / 2));
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  }
}

}  // namespace handoff
