// When tasks ran and when their outputs were saved, for the figures of performance mode.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/ids.h"
#include "protocol/worker.pb.h"

namespace handoff::simulation {

class TaskTimeline {
 public:
  explicit TaskTimeline(int64_t cpu_count = 0) : cpu_count_(cpu_count) {}

  // Adds `cpu_change` to the number of busy CPUs. Requires ascending times.
  void record_cpu_change(TimeUs time, int64_t cpu_change);
  // Only a task's first successful attempt counts, so its wait includes the attempts that were lost.
  void record_success(const pb::Assign& assign, TimeUs start_time, TimeUs save_time);

  // How long at least half of the CPUs were busy.
  TimeUs get_half_busy_us() const { return half_busy_us_; }
  // Returns a quantile of the waits from the save of a task's last input to the start of its command. 0 if no task
  // reads another's output.
  TimeUs get_wait_quantile(double fraction) const;

 private:
  int64_t cpu_count_;
  int64_t busy_cpu_count_ = 0;
  TimeUs last_change_time_ = 0;
  TimeUs half_busy_us_ = 0;
  absl::flat_hash_map<std::pair<JobId, ObjectIndex>, TimeUs> save_times_;
  std::vector<TimeUs> waits_us_;
};

}  // namespace handoff::simulation
