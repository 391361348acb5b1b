// What the dashboard derives from successive samples: series per worker.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "dashboard/dashboard.pb.h"
#include "dashboard/sample.h"

namespace handoff {

// Holds a fixed number of points for each worker of the latest sample. Not thread-safe.
class History {
 public:
  static constexpr TimeUs kSampleIntervalUs = 2 * kSecond;
  static constexpr size_t kPointCount = 120;
  // Samples per point. The ranges are 4 minutes, 1 hour and 24 hours.
  static constexpr std::array<uint32_t, 3> kResolutions = {1, 15, 360};

  // To be called about once per kSampleIntervalUs.
  void add_sample(Sample sample);

  // Returns the latest sample, with the series at kResolutions[range_index].
  pb::DashboardView build_view(size_t range_index, TimeUs now_us) const;

 private:
  // The rates are sums over the point's samples.
  struct Point {
    float stored_bytes = 0;
    float sent_bytes_per_second = 0;
    float received_bytes_per_second = 0;
  };

  struct WorkerSeries {
    pb::WorkerStatus status;
    std::array<std::array<Point, kPointCount>, kResolutions.size()> rings;
  };

  void update_workers(const Sample& sample);

  Sample latest_;
  uint64_t sample_count_ = 0;
  std::multimap<std::string, WorkerSeries> workers_;  // Names need not be unique.
};

}  // namespace handoff
