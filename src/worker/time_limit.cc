// The part of Worker that follows a moving time limit, and reports it to the scheduler.
#include <fmt/format.h>

#include "base/units.h"
#include "worker/worker.h"

namespace handoff::worker {
namespace {

// The --time-limit that handoff-worker.sbatch passes in an allocation without one. It must not affect placement.
constexpr TimeUs kUnlimitedLifetimeUs = kSecond * 86400 * 3650;
constexpr TimeUs kMinLoggedChangeUs = 5 * kSecond;  // A repeated limit differs by the duration of its query.

}  // namespace

TimeUs Worker::get_lifetime() const {
  const Config& config = context_.config;
  if (config.time_limit_us == 0 || config.time_limit_us >= kUnlimitedLifetimeUs) return 0;
  const TimeUs kill_us = started_at_us_ + config.time_limit_us - config.get_final_drain_us() / 2;
  return std::max<TimeUs>(1, kill_us - context_.now_us);
}

void Worker::dispatch_event(TimeLimitChanged event) {
  if (was_drain_signaled_) return;
  Config& config = context_.config;
  const TimeUs earlier_lifetime_us = get_lifetime();
  const TimeUs earlier_remaining_us = started_at_us_ + config.time_limit_us - context_.now_us;
  // A limit that moves closer still leaves time for a drain, because batch systems wait between SIGTERM and SIGKILL.
  const TimeUs remaining_us = std::max(event.remaining_us, std::min(earlier_remaining_us, config.drain_timeout_us));
  config.time_limit_us += remaining_us - earlier_remaining_us;
  if (std::abs(get_lifetime() - earlier_lifetime_us) > kMinLoggedChangeUs) {
    context_.effects.emplace_back(Log{fmt::format("the time limit now ends in {}", format_duration(remaining_us))});
  }
  if (run_state_ == RunState::kDraining) {
    drain_exit_us_ = context_.now_us + remaining_us;
    drain_kill_us_ = std::min(drain_kill_us_, drain_exit_us_ - config.get_final_drain_us() / 2);
  }
  if (event.starts_drain) start_drain(remaining_us, "a notice of its end");
}

void Worker::dispatch_event(ProcessResumed event) {
  context_.config.time_limit_us += event.stopped_us;
  if (drain_kill_us_ != kNever) drain_kill_us_ += event.stopped_us;
  if (drain_exit_us_ != kNever) drain_exit_us_ += event.stopped_us;
  context_.effects.emplace_back(Log{fmt::format("this process was stopped for about {}, which extends its time limit",
                                                format_duration(event.stopped_us))});
}

}  // namespace handoff::worker
