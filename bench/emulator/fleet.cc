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
  uint64_t stored_bytes = 0;
  for (const Member& member : members) stored_bytes += member.is_killed ? 0 : member.stored_bytes.load();
  const auto used_count = std::ranges::count_if(members, &Member::has_started_attempt);
  return fmt::format(R"({{"started_attempt_count":{},"used_worker_count":{},"welcome_count":{},"stored_bytes":{},)"
                     R"("lapsed_lease_count":{},"max_assignment_gap_ms":{},)"
                     R"("ack_p50_ms":{},"ack_p99_ms":{},"ack_max_ms":{}}})",
                     started_attempt_count.load(), used_count, welcome_count.load(), stored_bytes,
                     lapsed_lease_count.load(), assignment_gap_ms, get_quantile_ms(0.5), get_quantile_ms(0.99),
                     get_quantile_ms(1));
}

}  // namespace handoff
