// Measures the disk and memory use of running attempts.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// Posts UsageMeasured events from one thread, more often the less disk space is left, and MemoryMeasured events from
// another, because a large address space takes long to measure. Kills an attempt that grows past its reservation
// and is about to reach the disk limit. Thread-safe.
class UsageMonitor {
 public:
  // `on_tick` runs on the memory thread about four times a second.
  UsageMonitor(EventLoop& loop, ProcessLauncher& launcher, FreeSpace& free_space, uint64_t disk_limit_bytes,
               std::function<void()> on_tick);

  void add_sandbox(const std::shared_ptr<Sandbox>& sandbox);
  // To be called when the processes are gone. No UsageMeasured is posted afterwards.
  void remove_sandbox(SandboxId id);
  // `releasing_bytes` are not free yet, but are being deleted.
  void set_free_disk_bytes(uint64_t free_bytes, uint64_t releasing_bytes);
  uint64_t get_free_disk_bytes() const { return free_disk_bytes_; }

 private:
  // The next disk measurement is due within these bounds, and sooner the less space is free.
  struct Schedule {
    TimeUs measured_at_us = 0;  // The start of the measurement, or when the sandbox was added.
    TimeUs min_interval_us = 0;
    TimeUs max_interval_us = 0;
    bool has_backlog = false;
  };
  struct Measurement {
    std::shared_ptr<Sandbox> sandbox;
    Schedule schedule;         // Guarded by the monitor's mutex.
    TimeUs memory_due_us = 0;  // Only the memory thread uses it and `peak_due_us`.
    TimeUs peak_due_us = 0;
    std::string background_processes;  // As last posted, by the memory thread.
    std::mutex mutex;                  // Guards the rest, from a measurement until its event is posted.
    std::optional<DiskMeter> meter;
    TimeUs open_files_found_at_us = get_time_us();
    bool is_removed = false;
  };

  void run_disk_measurements(const std::stop_token& stop_token);
  Schedule measure_disk(Measurement& measurement);
  void run_memory_measurements(const std::stop_token& stop_token);
  void measure_task_memory(Measurement& measurement);
  void report_background_processes(Measurement& measurement);
  bool has_largest_overrun(const Sandbox& sandbox);
  void wake_disk_thread();
  // These four require `mutex_`.
  bool has_backlog() const;
  void renew_write_allowance();
  TimeUs get_fill_time() const;
  TimeUs get_due_time(const Schedule& schedule) const;

  EventLoop& loop_;
  ProcessLauncher& launcher_;
  FreeSpace& free_space_;
  const uint64_t disk_limit_bytes_;
  const std::function<void()> on_tick_;
  std::atomic<int64_t> queued_change_bytes_ = 0;  // In measurements that the state machine has yet to handle.
  std::atomic<uint64_t> free_disk_bytes_ = 0;
  std::atomic<uint64_t> releasing_disk_bytes_ = 0;
  std::atomic<uint64_t> assumed_free_disk_bytes_ = 0;  // When the disk thread chose its wakeup.
  std::mutex mutex_;
  std::condition_variable_any disk_wakeup_;
  std::vector<std::shared_ptr<Measurement>> measurements_;
  TimeUs disk_wakeup_us_ = 0;
  std::jthread disk_thread_;
  std::jthread memory_thread_;
};

}  // namespace handoff::worker
