#pragma once

#include <string_view>
#include <vector>

#include "protocol/client.pb.h"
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
  TimeUs time_us = 0;
  google::protobuf::RepeatedPtrField<pb::JobStatus> jobs;
  google::protobuf::RepeatedPtrField<pb::WorkerStatus> workers;
  std::vector<Metric> metrics;
};

inline bool is_live(const pb::JobStatus& job) { return job.state() == "running" || job.state() == "collecting"; }

}  // namespace handoff
