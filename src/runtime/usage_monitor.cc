#include "runtime/usage_monitor.h"

#include <algorithm>

#include "base/sleep.h"
#include "runtime/background_processes.h"
#include "runtime/thread_priority.h"
#include "worker/context.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kTickIntervalUs = 250 * kMillisecond;
constexpr TimeUs kMemoryIntervalUs = 50 * kMillisecond;
constexpr TimeUs kMinIntervalUs = 250;
constexpr TimeUs kOpenFilesIntervalUs = 25 * kMillisecond;
// These keep the 16,384 events of an inotify queue from overflowing.
constexpr TimeUs kLargeSandboxIntervalUs = 50 * kMillisecond;
constexpr TimeUs kChangingSandboxIntervalUs = 5 * kMillisecond;
// A measurement that ends within this time of being due is not late.
constexpr TimeUs kMeasurementGraceUs = kMillisecond;
// One write(2) can extend a file by 2 MiB at once, so a smaller allowance would only pause tasks more often.
constexpr uint64_t kMinAllowanceBytes = 4 << 20;
// The pause after a measurement is this many times its CPU time. For the disk it is at most kMaxPauseUs, and only once
// the CPU time while the last growth, repeated kUrgentGrowthCount times, would fill the disk.
constexpr int kPauseFactor = 10;
constexpr TimeUs kMaxPauseUs = 3 * kMillisecond;
constexpr int kUrgentGrowthCount = 64;
constexpr int kPeakPauseFactor = 100;  // For a measurement that can only raise the reported peak of memory.
// An attempt that grows by less can wait for the state machine, which also considers the other attempts.
constexpr uint64_t kMinKilledGrowthBytes = 256 << 10;

}  // namespace

UsageMonitor::UsageMonitor(EventLoop& loop, ProcessLauncher& launcher, FreeSpace& free_space, uint64_t disk_limit_bytes,
                           std::function<void()> on_tick)
    : loop_(loop),
      launcher_(launcher),
      free_space_(free_space),
      disk_limit_bytes_(disk_limit_bytes),
      on_tick_(std::move(on_tick)),
      disk_thread_([this](const std::stop_token& token) { run_disk_measurements(token); }),
      memory_thread_([this](const std::stop_token& token) { run_memory_measurements(token); }) {}

void UsageMonitor::add_sandbox(const std::shared_ptr<Sandbox>& sandbox) {
  const auto measurement =
      std::make_shared<Measurement>(sandbox, Schedule{get_time_us(), kMinIntervalUs, kTickIntervalUs});
  measurement->meter.emplace(make_disk_meter(*sandbox));
  measurement->memory_due_us = get_time_us() + kMemoryIntervalUs / 5;
  const std::lock_guard lock(mutex_);
  measurements_.push_back(measurement);
  assumed_free_disk_bytes_ = std::max<uint64_t>(assumed_free_disk_bytes_, free_disk_bytes_);
  renew_write_allowance();
  if (get_due_time(measurement->schedule) < disk_wakeup_us_) wake_disk_thread();
}

void UsageMonitor::set_free_disk_bytes(uint64_t free_bytes, uint64_t releasing_bytes) {
  free_bytes = subtract_saturating(free_bytes, std::max<int64_t>(queued_change_bytes_, 0));
  free_disk_bytes_ = free_bytes;
  releasing_disk_bytes_ = releasing_bytes;
  if (free_bytes >= assumed_free_disk_bytes_ / 2) return;
  const std::lock_guard lock(mutex_);
  renew_write_allowance();
  wake_disk_thread();
}

void UsageMonitor::wake_disk_thread() {
  disk_wakeup_us_ = 0;
  disk_wakeup_.notify_one();
}

void UsageMonitor::remove_sandbox(SandboxId id) {
  std::unique_lock lock(mutex_);
  const auto measurement = *std::ranges::find(measurements_, id, [](const auto& other) { return other->sandbox->id; });
  std::erase(measurements_, measurement);
  lock.unlock();
  // The scheduler sizes the next attempt by what this one had written.
  if (measurement->sandbox->process.is_killed()) measure_disk(*measurement);
  const std::lock_guard measurement_lock(measurement->mutex);
  measurement->is_removed = true;
  // Closing an inotify descriptor takes milliseconds.
  if (measurement->meter->is_large()) asio::post(loop_.cleanup_pool, [measurement] { measurement->meter.reset(); });
}

UsageMonitor::Schedule UsageMonitor::measure_disk(Measurement& measurement) {
  const std::lock_guard lock(measurement.mutex);
  if (measurement.is_removed) return {};
  Sandbox& sandbox = *measurement.sandbox;
  DiskMeter& meter = *measurement.meter;
  const TimeUs started_at_us = get_time_us();
  const TimeUs start_cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  if (meter.is_large() || get_time_us() - measurement.open_files_found_at_us >= kOpenFilesIntervalUs) {
    meter.find_open_files(launcher_.list_processes(sandbox.process));
    measurement.open_files_found_at_us = get_time_us();
  }
  const SandboxUsage usage = measure_sandbox(sandbox, meter, /*is_complete=*/false);
  const uint64_t disk_bytes = usage.get_total();
  const auto change_bytes = static_cast<int64_t>(disk_bytes - sandbox.reported_bytes.exchange(disk_bytes));
  const uint64_t growth_bytes = std::max<int64_t>(change_bytes, 0);
  const uint64_t free_bytes = free_disk_bytes_;
  // The next measurement is scheduled before the state machine has seen this one.
  free_disk_bytes_ = subtract_saturating(free_bytes, growth_bytes);
  // The state machine would kill the same attempt, but on a busy CPU its thread runs milliseconds later.
  const uint64_t available_bytes = free_bytes + releasing_disk_bytes_;
  const bool is_near_limit = growth_bytes + compute_growth_margin(growth_bytes, disk_limit_bytes_) > available_bytes;
  const bool kills = is_near_limit && growth_bytes >= kMinKilledGrowthBytes &&
                     disk_bytes > sandbox.reservation.get_size() &&
                     (growth_bytes > available_bytes || has_largest_overrun(sandbox));
  queued_change_bytes_ += change_bytes;
  asio::post(loop_.io_context,
             [this, change_bytes, event = UsageMeasured{sandbox.id, usage.file_bytes, usage.put_bytes, kills}] {
               queued_change_bytes_ -= change_bytes;
               loop_.handle_event(event);
             });
  if (kills) {
    sandbox.process.kill_processes();
    releasing_disk_bytes_ += disk_bytes;
  }
  if (meter.has_backlog()) return {.measured_at_us = get_time_us(), .has_backlog = true};
  const TimeUs cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_us;
  const bool is_urgent = growth_bytes > free_bytes / kUrgentGrowthCount;
  const TimeUs pause_us = std::min(is_urgent ? cpu_time_us : kPauseFactor * cpu_time_us, kMaxPauseUs);
  // The sizes are as old as the start, because the thread may have been blocked or preempted after it read them.
  return {.measured_at_us = started_at_us,
          .min_interval_us = get_time_us() - started_at_us + std::max(pause_us, kMinIntervalUs),
          .max_interval_us = meter.had_events() ? kChangingSandboxIntervalUs
                             : meter.is_large() ? kLargeSandboxIntervalUs
                                                : kTickIntervalUs};
}

bool UsageMonitor::has_largest_overrun(const Sandbox& sandbox) {
  const auto get_overrun = [](const Sandbox& other) {
    return subtract_saturating(other.reported_bytes, other.reservation.get_size());
  };
  const uint64_t overrun_bytes = get_overrun(sandbox);
  const std::lock_guard lock(mutex_);
  return std::ranges::none_of(measurements_,
                              [&](const auto& other) { return get_overrun(*other->sandbox) > overrun_bytes; });
}

// Returns the time in which the tasks can use half of the free space.
TimeUs UsageMonitor::get_fill_time() const {
  return static_cast<TimeUs>(free_disk_bytes_ / kWriteBytesPerUs / std::max<size_t>(measurements_.size(), 1));
}

TimeUs UsageMonitor::get_due_time(const Schedule& schedule) const {
  return schedule.measured_at_us +
         std::max(std::min(get_fill_time(), schedule.max_interval_us), schedule.min_interval_us);
}

bool UsageMonitor::has_backlog() const {
  return std::ranges::any_of(measurements_, [](const auto& other) { return other->schedule.has_backlog; });
}

void UsageMonitor::renew_write_allowance() {
  // Files that a backlog hides may already use the space that seems free.
  if (has_backlog()) return;
  TimeUs measured_at_us = get_time_us();
  TimeUs due_us = INT64_MAX;
  for (const auto& measurement : measurements_) {
    measured_at_us = std::min(measured_at_us, measurement->schedule.measured_at_us);
    due_us = std::min(due_us, get_due_time(measurement->schedule) + kMeasurementGraceUs);
  }
  // The tasks can use 5/8 of the free space before the counting starts. The last quarter covers the time to pause them.
  DiskAllowance& allowance = launcher_.get_supervisor().get_disk_allowance();
  allowance.max_written_bytes = std::max(free_disk_bytes_ / 8, kMinAllowanceBytes);
  allowance.set_counting_start(std::max(due_us, measured_at_us + get_fill_time() * 5 / 4));
  allowance.measured_at_us = measured_at_us;
}

void UsageMonitor::run_disk_measurements(const std::stop_token& stop_token) {
  ThreadPriority priority;
  DiskAllowance& allowance = launcher_.get_supervisor().get_disk_allowance();
  while (!stop_token.stop_requested()) {
    priority.update_priority();
    const uint64_t file_system_bytes = free_space_.measure_bytes();
    // The other half covers what the tasks have written since their last measurements.
    const uint64_t min_free_bytes = subtract_saturating(file_system_bytes, free_disk_bytes_ / 2);
    std::unique_lock lock(mutex_);
    assumed_free_disk_bytes_ = measurements_.empty() ? 0 : free_disk_bytes_.load();
    const auto next = std::ranges::min_element(measurements_, {},
                                               [this](const auto& other) { return get_due_time(other->schedule); });
    const TimeUs now_us = get_time_us();
    disk_wakeup_us_ = next == measurements_.end() ? now_us + kTickIntervalUs : get_due_time((*next)->schedule);
    if (!has_backlog()) {
      allowance.min_free_bytes = min_free_bytes;
      allowance.renewal_due_us = std::max(now_us, disk_wakeup_us_);
    }
    renew_write_allowance();
    if (now_us < disk_wakeup_us_) {
      // A program that fills the file system often deletes its file at once, and a success must not miss that moment.
      const TimeUs fill_time_us = std::max(static_cast<TimeUs>(file_system_bytes / kWriteBytesPerUs), kMillisecond);
      const TimeUs delay_us =
          std::min(disk_wakeup_us_ - now_us, measurements_.empty() ? kTickIntervalUs : fill_time_us);
      disk_wakeup_.wait_for(lock, stop_token, std::chrono::microseconds(delay_us),
                            [this] { return disk_wakeup_us_ == 0; });
      continue;
    }
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `next` is invalid once the mutex is released.
    const std::shared_ptr<Measurement> measurement = *next;
    lock.unlock();
    const Schedule schedule = measure_disk(*measurement);
    lock.lock();
    measurement->schedule = schedule;
  }
}

void UsageMonitor::measure_task_memory(Measurement& measurement) {
  Sandbox& sandbox = *measurement.sandbox;
  if (!sandbox.process.has_started()) return;
  const uint64_t limit_bytes = sandbox.get_spec().memory_bytes() > 0 ? sandbox.get_spec().memory_bytes() : UINT64_MAX;
  const ProcessSet processes = launcher_.list_processes(sandbox.process);
  // The kernel reports the execve a moment before it replaces the address space.
  if (processes.size() == 1 && shares_memory_with_parent(*processes.begin())) return;
  const MemoryUsage usage = measure_memory(processes);
  sandbox.peak_mapped_file_bytes = std::max<uint64_t>(sandbox.peak_mapped_file_bytes, usage.max_mapped_file_bytes);
  uint64_t used_bytes = usage.total_bytes;
  if (used_bytes > sandbox.peak_memory_bytes && (processes.size() > 1 || usage.has_shared_memory)) {
    if (used_bytes <= limit_bytes && get_time_us() < measurement.peak_due_us) return;
    const TimeUs start_cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    used_bytes = measure_distinct_memory(processes);
    // A process that exits during a measurement leaves its share of a page to those that are read later.
    if (used_bytes > limit_bytes) used_bytes = std::min(used_bytes, measure_distinct_memory(processes));
    measurement.peak_due_us =
        get_time_us() + kPeakPauseFactor * (read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_us);
  }
  sandbox.peak_memory_bytes = std::max<uint64_t>(sandbox.peak_memory_bytes, used_bytes);
  if (used_bytes > limit_bytes) loop_.post_event(MemoryMeasured{sandbox.id, used_bytes});
}

void UsageMonitor::report_background_processes(Measurement& measurement) {
  const std::string processes = read_background_processes(*measurement.sandbox);
  if (processes.empty() || processes == std::exchange(measurement.background_processes, processes)) return;
  loop_.post_event(BackgroundProcessesChanged{measurement.sandbox->id, processes});
}

void UsageMonitor::run_memory_measurements(const std::stop_token& stop_token) {
  for (TimeUs next_tick_us = 0; !stop_token.stop_requested();) {
    const TimeUs now_us = get_time_us();
    const bool is_tick = now_us >= next_tick_us;
    if (is_tick) {
      on_tick_();
      next_tick_us = now_us + kTickIntervalUs;
    }
    std::unique_lock lock(mutex_);
    const std::vector<std::shared_ptr<Measurement>> measurements = measurements_;
    lock.unlock();
    if (!is_tick && !measurements.empty()) {
      launcher_.collect_orphans();  // The status of one that is still a zombie at its command's exit counts.
      free_space_.measure_bytes();  // Only a sample shows that other programs have briefly filled the file system.
    }
    for (const std::shared_ptr<Measurement>& measurement : measurements) {
      if (is_tick) report_background_processes(*measurement);
      if (now_us < measurement->memory_due_us) continue;
      const TimeUs start_cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
      measure_task_memory(*measurement);
      const TimeUs cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_us;
      const bool has_limit = measurement->sandbox->get_spec().memory_bytes() > 0;
      measurement->memory_due_us = now_us + std::max(has_limit ? 0 : kTickIntervalUs, kPauseFactor * cpu_time_us);
    }
    sleep_unless_stopped(stop_token, kMemoryIntervalUs);
  }
}

}  // namespace handoff::worker
