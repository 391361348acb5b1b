#include "runtime/environment_monitor.h"

#include <utility>

#include "base/sleep.h"
#include "protocol/environment.h"

namespace handoff::worker {

std::jthread start_environment_monitor(EventLoop& loop, std::string environment) {
  return std::jthread([&loop, environment = std::move(environment)](const std::stop_token& stop_token) mutable {
    constexpr TimeUs kIntervalUs = 250 * kMillisecond;
    while (sleep_unless_stopped(stop_token, kIntervalUs)) {
      const std::string present = EnvironmentDigests::hash_own_environment().format_text();
      if (std::exchange(environment, present) != present) loop.post_event(EnvironmentChanged{present});
    }
  });
}

}  // namespace handoff::worker
