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
  // `cpu_change` is positive at the start of a command and negative at its end. Requires ascending times.
  void record_cpu_change(TimeUs time, int64_t cpu_change) { cpu_changes_.emplace_back(time, cpu_change); }
  // Only a task's first successful attempt counts, so its wait includes the attempts that were lost.
  void record_success(const pb::Assign& assign, TimeUs start_time, TimeUs save_time);

  // Returns how long commands used fewer than `cpu_count` CPUs between the two times.
  TimeUs get_time_below(double cpu_count, TimeUs start_time, TimeUs end_time) const;
  // Returns a quantile of the waits from the save of a task's last input to the start of its command. 0 if no task
  // reads another's output.
  TimeUs get_wait_quantile(double fraction) const;

 private:
  std::vector<std::pair<TimeUs, int64_t>> cpu_changes_;
  absl::flat_hash_map<std::pair<JobId, ObjectIndex>, TimeUs> save_times_;
  std::vector<TimeUs> waits_us_;
};

}  // namespace handoff::simulation
