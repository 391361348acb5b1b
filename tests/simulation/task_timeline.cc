#include "simulation/task_timeline.h"

#include <algorithm>

namespace handoff::simulation {

void TaskTimeline::record_success(const pb::Assign& assign, TimeUs start_time, TimeUs save_time) {
  const JobId job = assign.id().job();
  for (int index = 0; index < assign.spec().output_names_size(); ++index) {
    if (!save_times_.try_emplace({job, assign.first_output_object() + index}, save_time).second) return;
  }
  TimeUs ready_time = -1;
  for (const ObjectIndex input : assign.input_objects()) {
    const auto entry = save_times_.find({job, input});
    if (entry != save_times_.end()) ready_time = std::max(ready_time, entry->second);
  }
  if (ready_time >= 0) waits_us_.push_back(start_time - ready_time);
}

TimeUs TaskTimeline::get_time_below(double cpu_count, TimeUs start_time, TimeUs end_time) const {
  TimeUs total_us = 0, previous_time = start_time;
  int64_t busy_cpu_count = 0;
  for (const auto& [change_time, cpu_change] : cpu_changes_) {
    const TimeUs time = std::clamp(change_time, start_time, end_time);
    if (busy_cpu_count < cpu_count) total_us += time - previous_time;
    previous_time = time;
    busy_cpu_count += cpu_change;
  }
  return total_us + (busy_cpu_count < cpu_count ? end_time - previous_time : 0);
}

TimeUs TaskTimeline::get_wait_quantile(double fraction) const {
  if (waits_us_.empty()) return 0;
  std::vector<TimeUs> waits_us = waits_us_;
  const auto quantile = waits_us.begin() + static_cast<int64_t>(fraction * (waits_us.size() - 1));
  std::ranges::nth_element(waits_us, quantile);
  return *quantile;
}

}  // namespace handoff::simulation
