// Measures how much of the machine's CPU time is idle.
#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"

namespace handoff::worker {

// Not thread-safe.
class IdleMeter {
 public:
  // Samples /proc/stat, unless the previous sample is too recent for the resolution of its counters.
  void update_fraction();
  // `stat_text` has the format of /proc/stat.
  void add_sample(const std::string& stat_text);

  // Between the last two samples, or since the boot after the first. A wait for the disk counts as idle.
  double get_idle_fraction() const { return idle_fraction_; }

 private:
  TimeUs next_sample_at_us_ = 0;
  int64_t idle_ticks_ = 0;
  int64_t total_ticks_ = 0;
  double idle_fraction_ = 1;
};

}  // namespace handoff::worker
