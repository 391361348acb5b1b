#include "runtime/cpu_meter.h"

#include <fstream>
#include <utility>

namespace handoff::worker {

bool CpuMeter::measure_saturation() {
  constexpr double kMinIdleCpus = 0.25;
  // The second field is the idle time of all CPUs since boot.
  std::ifstream file("/proc/uptime");
  double uptime_seconds = 0;
  double idle_seconds = 0;
  if (!(file >> uptime_seconds >> idle_seconds)) return false;
  const TimeUs now_us = get_time_us();
  const double elapsed_seconds = static_cast<double>(now_us - std::exchange(measured_at_us_, now_us)) / kSecond;
  return idle_seconds - std::exchange(idle_seconds_, idle_seconds) < kMinIdleCpus * elapsed_seconds;
}

}  // namespace handoff::worker
