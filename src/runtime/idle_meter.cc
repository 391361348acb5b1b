#include "runtime/idle_meter.h"

#include <array>
#include <numeric>
#include <sstream>

#include "base/file.h"

namespace handoff::worker {

void IdleMeter::update_fraction() {
  constexpr TimeUs kMinSampleIntervalUs = 200 * kMillisecond;
  if (get_time_us() < next_sample_at_us_) return;
  next_sample_at_us_ = get_time_us() + kMinSampleIntervalUs;
  add_sample(read_file("/proc/stat").value_or(""));
}

void IdleMeter::add_sample(const std::string& stat_text) {
  std::istringstream stream(stat_text);
  std::string label;
  stream >> label;
  std::array<int64_t, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq and steal.
  for (int64_t& count : ticks) stream >> count;
  const int64_t idle_ticks = ticks[3] + ticks[4];
  const int64_t total_ticks = std::reduce(ticks.begin(), ticks.end());
  if (total_ticks <= total_ticks_) return;
  idle_fraction_ = static_cast<double>(idle_ticks - idle_ticks_) / static_cast<double>(total_ticks - total_ticks_);
  idle_ticks_ = idle_ticks;
  total_ticks_ = total_ticks;
}

}  // namespace handoff::worker
