#include "runtime/undeletable_directories.h"

#include <cstdio>

#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "base/shortage.h"
#include "runtime/disk_meter.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kRemovalTimeoutUs = 3 * kSecond;
constexpr TimeUs kMinRetryIntervalUs = 2 * kSecond;
// The pause after a retry is at least this many times its duration.
constexpr int kPauseFactor = 100;

}  // namespace

absl::Status UndeletableDirectories::remove_or_move(const std::string& path, TimeUs first_call_us,
                                                    const std::function<absl::Status()>& remove) {
  absl::Status status = remove();
  if (status.ok() || is_shortage(status) || get_time_us() - first_call_us < kRemovalTimeoutUs) return status;
  const std::filesystem::path new_path = path_ / generate_random_hex(8);
  {
    const std::lock_guard lock(mutex_);
    if (!make_private_directories(path_).ok() || std::rename(path.c_str(), new_path.c_str()) != 0) return status;
    measure_size();
  }
  log_warning("{}; moved {} to {}, where it counts towards the disk limit until it can be deleted", get_message(status),
              path, new_path.string());
  return remove();
}

void UndeletableDirectories::retry_removal() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  const TimeUs start_us = get_time_us();
  if (!lock.owns_lock() || start_us < next_retry_us_) return;
  for (const std::string& name : list_directory(path_).value_or(std::vector<std::string>())) {
    remove_recursively(path_ / name, /*detaches_mounts=*/true).IgnoreError();
  }
  ::rmdir(path_.c_str());
  measure_size();
  next_retry_us_ = start_us + std::max(kMinRetryIntervalUs, kPauseFactor * (get_time_us() - start_us));
}

void UndeletableDirectories::measure_size() {
  DiskMeter meter(path_, "", [](const struct stat&) { return std::nullopt; });
  meter.update_all_sizes();
  size_bytes_ = meter.get_total_bytes();
}

}  // namespace handoff::worker
