// Tells whether the machine has CPU time to spare.
#pragma once

#include "base/clock.h"

namespace handoff::worker {

class CpuMeter {
 public:
  // Returns whether less than a quarter of one CPU was idle since the previous call.
  bool measure_saturation();

 private:
  TimeUs measured_at_us_ = 0;
  double idle_seconds_ = 0;
};

}  // namespace handoff::worker
