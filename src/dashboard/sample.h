#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "protocol/client.pb.h"
#include "protocol/group.pb.h"
#include "protocol/ids.h"

namespace handoff {

// A Prometheus counter if `name` ends with _total, and a gauge otherwise. The strings are literals.
struct Metric {
  std::string_view name;
  std::string_view help;
  double value = 0;
};

// The scheduler's state at one time.
struct Sample {
  static constexpr size_t kMaxEndedJobCount = 10;

  // Returns the live jobs, newest first, and then those that ended last.
  std::vector<const pb::JobStatus*> list_displayed_jobs() const;

  TimeUs time_us = 0;
  google::protobuf::RepeatedPtrField<pb::JobStatus> jobs;
  google::protobuf::RepeatedPtrField<pb::WorkerStatus> workers;
  std::vector<Metric> metrics;
  std::map<JobId, std::vector<pb::TaskFailure>> failures;              // Of a few tasks per job.
  google::protobuf::RepeatedPtrField<pb::SchedulerStatus> schedulers;  // Empty without a group.
  size_t member_index = 0;                                             // This process's row of `schedulers`.
};

inline bool is_live(const pb::JobStatus& job) {
  return job.state() == "running" || job.state() == "collecting" || job.state() == "held";
}

}  // namespace handoff
