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

void TaskTimeline::record_cpu_change(TimeUs time, int64_t cpu_change) {
  if (2 * busy_cpu_count_ >= cpu_count_) half_busy_us_ += time - last_change_time_;
  last_change_time_ = time;
  busy_cpu_count_ += cpu_change;
}

TimeUs TaskTimeline::get_wait_quantile(double fraction) const {
  if (waits_us_.empty()) return 0;
  std::vector<TimeUs> waits_us = waits_us_;
  const auto quantile = waits_us.begin() + static_cast<int64_t>(fraction * (waits_us.size() - 1));
  std::ranges::nth_element(waits_us, quantile);
  return *quantile;
}

}  // namespace handoff::simulation
