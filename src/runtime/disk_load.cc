#include "runtime/disk_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/file.h"

namespace handoff::worker {

std::optional<TimeUs> DiskLoad::read_busy_time() const {
  constexpr size_t kBusyTimeIndex = 9;
  const std::vector<std::string> fields = absl::StrSplit(read_file(stat_path_).value_or(""), ' ', absl::SkipEmpty());
  int64_t busy_ms = 0;
  if (fields.size() <= kBusyTimeIndex || !absl::SimpleAtoi(fields[kBusyTimeIndex], &busy_ms)) return std::nullopt;
  return busy_ms * kMillisecond;
}

void DiskLoad::restart_measurement(TimeUs now_us) {
  sampled_at_us_ = now_us;
  busy_us_ = read_busy_time().value_or(0);
  busy_fraction_.reset();
}

double DiskLoad::measure_busy_fraction(TimeUs now_us) {
  const TimeUs elapsed_us = now_us - sampled_at_us_;
  if (elapsed_us < kSecond && busy_fraction_) return *busy_fraction_;
  const std::optional<TimeUs> busy_us = read_busy_time();
  if (!busy_us || elapsed_us == 0) return 1;
  const double busy_fraction = to_seconds(*busy_us - busy_us_) / to_seconds(elapsed_us);
  if (elapsed_us >= kSecond) {
    sampled_at_us_ = now_us;
    busy_us_ = *busy_us;
    busy_fraction_ = busy_fraction;
  }
  return busy_fraction;
}

std::string get_disk_stat_path(const std::string& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev));
}

}  // namespace handoff::worker
