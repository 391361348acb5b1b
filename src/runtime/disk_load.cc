#include "runtime/disk_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/file.h"

namespace handoff::worker {

double DiskLoad::measure_busy_fraction(TimeUs now_us) {
  constexpr size_t kBusyTimeIndex = 9;
  if (now_us - sampled_at_us_ < kSecond) return busy_fraction_;
  const std::vector<std::string> fields = absl::StrSplit(read_file(stat_path_).value_or(""), ' ', absl::SkipEmpty());
  int64_t busy_ms = 0;
  if (fields.size() > kBusyTimeIndex && absl::SimpleAtoi(fields[kBusyTimeIndex], &busy_ms)) {
    busy_fraction_ =
        to_seconds((busy_ms - std::exchange(busy_ms_, busy_ms)) * kMillisecond) / to_seconds(now_us - sampled_at_us_);
  }
  sampled_at_us_ = now_us;
  return busy_fraction_;
}

std::string get_disk_stat_path(const std::string& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev));
}

}  // namespace handoff::worker
