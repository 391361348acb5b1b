#include "runtime/usage_monitor.h"

#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

#include "runtime/process_tree.h"
#include "worker/context.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kTickIntervalUs = 250 * kMillisecond;
constexpr TimeUs kMemoryIntervalUs = 50 * kMillisecond;
constexpr TimeUs kMinIntervalUs = 250;
// Twice the rate at which one task can fill the page cache, so that it uses at most half of the free space between
// two measurements.
constexpr uint64_t kWriteBytesPerUs = 8000;
// The pause after a measurement is at least this many times its CPU time. The second applies while its last growth,
// repeated kUrgentGrowthCount times, would fill the disk.
constexpr int kPauseFactor = 10;
constexpr int kUrgentPauseFactor = 1;
constexpr int kUrgentGrowthCount = 64;

// Lets the calling thread preempt a task when it wakes. It needs no privilege, and has no effect before Linux 6.12.
void request_short_time_slice() {
  struct {  // The first version of sched_attr, which glibc 2.36 does not declare.
    uint32_t size = 48, policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime_ns = 100'000, deadline_ns = 0, period_ns = 0;
  } attributes;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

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

void UsageMonitor::add_sandbox(std::shared_ptr<Sandbox> sandbox) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[sandbox->id];
  entry = {std::move(sandbox), get_time_us()};
  assumed_free_disk_bytes_ = std::max<uint64_t>(assumed_free_disk_bytes_, free_disk_bytes_);
  if (get_due_time(entry) < wakeup_us_) wake_thread();
}

void UsageMonitor::set_free_disk_bytes(uint64_t free_bytes) {
  free_disk_bytes_ = free_bytes;
  if (free_bytes >= assumed_free_disk_bytes_ / 2) return;
  const std::lock_guard lock(mutex_);
  wake_thread();
}

void UsageMonitor::wake_thread() {
  wakeup_us_ = 0;
  wakeup_.notify_one();
}

void UsageMonitor::remove_sandbox(SandboxId id) {
  const std::lock_guard lock(mutex_);
  entries_.erase(id);
}

uint64_t UsageMonitor::measure_usage(Sandbox& sandbox, bool includes_memory) {
  const SandboxUsage usage = measure_sandbox(sandbox);
  const uint64_t disk_bytes = usage.get_total();
  const uint64_t growth_bytes = subtract_saturating(disk_bytes, sandbox.reported_bytes.exchange(disk_bytes));
  const uint64_t free_bytes = free_disk_bytes_;
  // The next measurement is scheduled before the state machine has seen this one.
  free_disk_bytes_ = subtract_saturating(free_bytes, growth_bytes);
  loop_.post_event(
      UsageMeasured{sandbox.id, usage.file_bytes, includes_memory ? measure_task_memory(sandbox) : 0, usage.put_bytes});
  // The state machine kills ahead of the limit, but on a busy CPU its thread runs milliseconds later.
  if (growth_bytes > free_bytes && disk_bytes > sandbox.reservation.get_size()) {
    sandbox.was_killed_at_disk_limit = true;
    sandbox.process.kill_processes();
  }
  return growth_bytes;
}

TimeUs UsageMonitor::get_due_time(const Entry& entry) const {
  const TimeUs max_interval_us = entry.sandbox->get_spec().memory_bytes() > 0 ? kMemoryIntervalUs : kTickIntervalUs;
  const auto fill_time_us = static_cast<TimeUs>(free_disk_bytes_ / kWriteBytesPerUs / entries_.size());
  const TimeUs interval_us = std::clamp(fill_time_us, kMinIntervalUs, max_interval_us);
  const bool is_urgent = entry.growth_bytes > free_disk_bytes_ / kUrgentGrowthCount;
  return entry.measured_at_us +
         std::max(interval_us, (is_urgent ? kUrgentPauseFactor : kPauseFactor) * entry.measurement_time_us);
}

void UsageMonitor::run_measurements(const std::stop_token& stop_token) {
  request_short_time_slice();
  TimeUs next_tick_us = 0;
  while (!stop_token.stop_requested()) {
    if (get_time_us() >= next_tick_us) {
      on_tick_();
      next_tick_us = get_time_us() + kTickIntervalUs;
    }
    std::unique_lock lock(mutex_);
    assumed_free_disk_bytes_ = entries_.empty() ? 0 : free_disk_bytes_.load();
    const auto next =
        std::ranges::min_element(entries_, {}, [this](const auto& pair) { return get_due_time(pair.second); });
    wakeup_us_ = next == entries_.end() ? next_tick_us : std::min(next_tick_us, get_due_time(next->second));
    const TimeUs now_us = get_time_us();
    if (now_us < wakeup_us_ || now_us >= next_tick_us) {
      wakeup_.wait_for(lock, stop_token, std::chrono::microseconds(wakeup_us_ - now_us),
                       [this] { return wakeup_us_ == 0; });
      continue;
    }
    const std::shared_ptr<Sandbox> sandbox = next->second.sandbox;
    const bool includes_memory = now_us - next->second.memory_measured_at_us >= kMemoryIntervalUs / 2;
    if (includes_memory) next->second.memory_measured_at_us = now_us;
    lock.unlock();
    const TimeUs cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    const uint64_t growth_bytes = measure_usage(*sandbox, includes_memory);
    lock.lock();
    if (const auto entry = entries_.find(sandbox->id); entry != entries_.end()) {
      entry->second.growth_bytes = growth_bytes;
      entry->second.measured_at_us = get_time_us();
      entry->second.measurement_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - cpu_time_us;
    }
  }
}

}  // namespace handoff::worker
