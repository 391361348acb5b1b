#include "runtime/write_limiter.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "worker/context.h"

namespace handoff::worker {
namespace {

// A write up to this size is counted without a look at its target, which would cost more than the write.
constexpr uint64_t kMaxUninspectedBytes = 128 << 10;
constexpr size_t kMaxThreadCount = 4096;

}  // namespace

bool WriteLimiter::admit_write(const WriteCall& call) {
  last_writes_.erase(call.thread);
  if (last_writes_.size() >= kMaxThreadCount) measure_pending_bytes();
  const uint64_t reserved_bytes = sandbox_.reservation.get_size();
  const uint64_t size_bytes = call.get_plain_size().value_or(UINT64_MAX);
  if (size_bytes <= kMaxUninspectedBytes && max_used_bytes_ + size_bytes <= reserved_bytes) {
    max_used_bytes_ += size_bytes;
    last_writes_[call.thread] = {size_bytes};
    return true;
  }

  std::string path = call.read_target_path();
  if (!path.starts_with(path_prefix_)) return true;
  // The path of an unlinked file ends with " (deleted)".
  struct stat status;
  if (::lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return true;
  const uint64_t allocated_bytes = get_allocated_bytes(status);
  const uint64_t growth_bytes = call.compute_growth(status.st_size, allocated_bytes);
  if (growth_bytes > 0 && max_used_bytes_ + growth_bytes > reserved_bytes) {
    // In this order, bytes that are written between the two measurements count twice and not zero times.
    max_used_bytes_ = measure_pending_bytes();
    max_used_bytes_ += measure_sandbox(sandbox_).get_total();
    if (!sandbox_.reservation.ensure_bytes(max_used_bytes_ + growth_bytes).ok()) {
      sandbox_.process.kill_processes();
      return false;
    }
  }
  max_used_bytes_ += growth_bytes;
  uint64_t expected_bytes = allocated_bytes;
  for (const auto& [thread, write] : last_writes_) {
    if (write.path == path) expected_bytes = std::max(expected_bytes, write.expected_bytes);
  }
  last_writes_[call.thread] = {growth_bytes, std::move(path), expected_bytes + growth_bytes};
  return true;
}

uint64_t WriteLimiter::measure_pending_bytes() {
  uint64_t total_bytes = 0;
  std::erase_if(last_writes_, [&](const auto& entry) {
    const auto& [thread, write] = entry;
    struct stat status;
    if (::access(fmt::format("/proc/{}", thread).c_str(), F_OK) != 0 ||
        (!write.path.empty() && ::lstat(write.path.c_str(), &status) != 0)) {
      return true;
    }
    const uint64_t pending_bytes =
        write.path.empty()
            ? write.growth_bytes
            : std::min(write.growth_bytes, subtract_saturating(write.expected_bytes, get_allocated_bytes(status)));
    total_bytes += pending_bytes;
    return pending_bytes == 0;
  });
  return total_bytes;
}

}  // namespace handoff::worker
