#include "runtime/usage_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/process_tree.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kTickIntervalUs = 250 * kMillisecond;
constexpr TimeUs kMemoryIntervalUs = 50 * kMillisecond;
constexpr TimeUs kMinIntervalUs = 2 * kMillisecond;
// Twice the rate at which one task can fill the page cache, so that it uses at most half of the free space between
// two measurements.
constexpr uint64_t kWriteBytesPerUs = 8000;
// A sandbox is measured at most this fraction of the time.
constexpr int kMaxDutyDivisor = 10;

uint64_t measure_task_memory(const Sandbox& sandbox) {
  const uint64_t limit_bytes = sandbox.get_spec().memory_bytes();
  const pid_t leader = sandbox.process.get_leader();
  if (limit_bytes == 0 || leader == 0) return 0;
  const std::set<pid_t> processes = list_process_trees(list_session_members({leader}));
  const uint64_t upper_bound_bytes = measure_memory(processes, false);
  return upper_bound_bytes > limit_bytes && processes.size() > 1 ? measure_memory(processes, true) : upper_bound_bytes;
}

}  // namespace

UsageMonitor::UsageMonitor(EventLoop& loop, std::function<void()> on_tick)
    : loop_(loop), on_tick_(std::move(on_tick)), thread_([this](std::stop_token token) { run_measurements(token); }) {}

void UsageMonitor::add_sandbox(std::shared_ptr<const Sandbox> sandbox) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[sandbox->id];
  entry = {std::move(sandbox), get_time_us()};
  if (get_due_time(entry) >= wakeup_us_) return;
  wakeup_us_ = 0;
  wakeup_.notify_one();
}

void UsageMonitor::remove_sandbox(SandboxId id) {
  const std::lock_guard lock(mutex_);
  entries_.erase(id);
}

absl::Status UsageMonitor::claim_disk(const Sandbox& sandbox, uint64_t size_bytes) {
  const uint64_t total_bytes = measure_sandbox(sandbox) + size_bytes;
  const uint64_t allowed_bytes = free_disk_bytes_ + sandbox.reported_bytes.exchange(total_bytes);
  loop_.post_event(UsageMeasured{sandbox.id, total_bytes});
  if (total_bytes <= allowed_bytes) return absl::OkStatus();
  return make_errno_status(
      ENOSPC, fmt::format("the sandbox needs {} bytes and the disk limit leaves {}", total_bytes, allowed_bytes));
}

TimeUs UsageMonitor::get_due_time(const Entry& entry) const {
  const TimeUs max_interval_us = entry.sandbox->get_spec().memory_bytes() > 0 ? kMemoryIntervalUs : kTickIntervalUs;
  const auto fill_time_us = static_cast<TimeUs>(free_disk_bytes_ / kWriteBytesPerUs / entries_.size());
  const TimeUs interval_us = std::clamp(fill_time_us, kMinIntervalUs, max_interval_us);
  return entry.measured_at_us + std::max(interval_us, kMaxDutyDivisor * entry.measurement_time_us);
}

void UsageMonitor::run_measurements(const std::stop_token& stop_token) {
  TimeUs next_tick_us = 0;
  while (!stop_token.stop_requested()) {
    if (get_time_us() >= next_tick_us) {
      on_tick_();
      next_tick_us = get_time_us() + kTickIntervalUs;
    }
    std::unique_lock lock(mutex_);
    const auto next =
        std::ranges::min_element(entries_, {}, [this](const auto& pair) { return get_due_time(pair.second); });
    wakeup_us_ = next == entries_.end() ? next_tick_us : std::min(next_tick_us, get_due_time(next->second));
    const TimeUs now_us = get_time_us();
    if (now_us < wakeup_us_ || now_us >= next_tick_us) {
      wakeup_.wait_for(lock, stop_token, std::chrono::microseconds(wakeup_us_ - now_us),
                       [this] { return wakeup_us_ == 0; });
      continue;
    }
    const std::shared_ptr<const Sandbox> sandbox = next->second.sandbox;
    lock.unlock();
    const TimeUs cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    sandbox->reported_bytes = measure_sandbox(*sandbox);
    loop_.post_event(UsageMeasured{sandbox->id, sandbox->reported_bytes, measure_task_memory(*sandbox)});
    lock.lock();
    if (const auto entry = entries_.find(sandbox->id); entry != entries_.end()) {
      entry->second.measured_at_us = get_time_us();
      entry->second.measurement_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - cpu_time_us;
    }
  }
}

}  // namespace handoff::worker
