// Measures how much of the time a disk is busy.
#pragma once

#include <optional>
#include <string>

#include "base/clock.h"

namespace handoff::worker {

// Not thread-safe.
class DiskLoad {
 public:
  // `stat_path` has the format of /sys/block/DEVICE/stat.
  explicit DiskLoad(std::string stat_path) : stat_path_(std::move(stat_path)) {}

  // Excludes the time before `now_us` from later measurements.
  void restart_measurement(TimeUs now_us);
  // Returns the fraction of about the last second in which the disk had requests, or 1 if that is unknown.
  double measure_busy_fraction(TimeUs now_us);

 private:
  std::optional<TimeUs> read_busy_time() const;

  const std::string stat_path_;
  TimeUs sampled_at_us_ = 0;
  TimeUs busy_us_ = 0;
  std::optional<double> busy_fraction_;  // Null until a second has passed since the restart.
};

// Returns the statistics file of the block device that holds `path`. It does not exist for NFS, Btrfs or ZFS.
std::string get_disk_stat_path(const std::string& path);

}  // namespace handoff::worker
