#include "fleet.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace handoff {

void Fleet::record_ack_latency(TimeUs latency_us) {
  std::lock_guard lock(latency_mutex_);
  ack_latencies_us_.push_back(latency_us);
}

void Fleet::record_assignment() {
  std::lock_guard lock(latency_mutex_);
  const TimeUs previous_us = std::exchange(last_assignment_us_, get_time_us());
  if (previous_us != 0) max_assignment_gap_us_ = std::max(max_assignment_gap_us_, last_assignment_us_ - previous_us);
}

std::string Fleet::take_report() {
  std::unique_lock lock(latency_mutex_);
  std::vector<TimeUs> latencies_us = std::exchange(ack_latencies_us_, {});
  const double assignment_gap_ms = std::exchange(max_assignment_gap_us_, 0) / 1000.0;
  lock.unlock();
  std::ranges::sort(latencies_us);
  const auto get_quantile_ms = [&](double quantile) {
    return latencies_us.empty() ? 0.0 : latencies_us[quantile * (latencies_us.size() - 1)] / 1000.0;
  };
  uint64_t stored_bytes = 0, sent_bytes = 0, running_count = 0, idle_count = 0;
  for (const Member& member : members) {
    sent_bytes += member.sent_bytes;
    if (member.is_killed) continue;
    stored_bytes += member.stored_bytes;
    running_count += member.running_attempt_count;
    idle_count += member.has_started_attempt && member.running_attempt_count == 0 ? 1 : 0;
  }
  const std::pair<std::string_view, double> figures[] = {
      {"started_attempt_count", started_attempt_count},
      {"running_attempt_count", running_count},
      {"finished_attempt_count", finished_attempt_count},
      {"used_worker_count", std::ranges::count_if(members, &Member::has_started_attempt)},
      {"idle_worker_count", idle_count},  // Of those that are alive and have run an attempt.
      {"welcome_count", welcome_count},
      {"complete_drain_count", complete_drain_count},
      {"incomplete_drain_count", incomplete_drain_count},
      {"stored_bytes", stored_bytes},
      {"sent_bytes", sent_bytes},
      {"lapsed_lease_count", lapsed_lease_count},
      {"max_assignment_gap_ms", assignment_gap_ms},
      {"ack_p50_ms", get_quantile_ms(0.5)},
      {"ack_p99_ms", get_quantile_ms(0.99)},
      {"ack_max_ms", get_quantile_ms(1)}};
  std::string report;
  for (const auto& [name, value] : figures)
    report += fmt::format(R"({}"{}":{})", report.empty() ? "{" : ",", name, value);
  return report + "}";
}

}  // namespace handoff
