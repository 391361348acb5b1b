// Measures the disk and memory use of running attempts.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// Posts UsageMeasured events from its own thread, more often the less disk space is left. Kills an
// attempt that grows past both its reservation and the disk limit. Thread-safe.
class UsageMonitor {
 public:
  // `on_tick` runs on the monitor's thread about four times a second.
  UsageMonitor(EventLoop& loop, std::function<void()> on_tick);

  void add_sandbox(std::shared_ptr<Sandbox> sandbox);
  void remove_sandbox(SandboxId id);
  void set_free_disk_bytes(uint64_t free_bytes);
  uint64_t get_free_disk_bytes() const { return free_disk_bytes_; }

 private:
  struct Entry {
    std::shared_ptr<Sandbox> sandbox;
    TimeUs measured_at_us = 0;  // Or added.
    TimeUs measurement_time_us = 0;
    TimeUs memory_measured_at_us = 0;
    uint64_t growth_bytes = 0;  // Between the last two measurements.
  };

  void run_measurements(const std::stop_token& stop_token);
  // Returns the growth of the sandbox.
  uint64_t measure_usage(Sandbox& sandbox, bool includes_memory);
  void wake_thread();
  TimeUs get_due_time(const Entry& entry) const;

  EventLoop& loop_;
  const std::function<void()> on_tick_;
  std::atomic<uint64_t> free_disk_bytes_ = 0;
  std::atomic<uint64_t> assumed_free_disk_bytes_ = 0;  // When the thread chose its wakeup.
  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::map<SandboxId, Entry> entries_;
  TimeUs wakeup_us_ = 0;
  std::jthread thread_;
};

}  // namespace handoff::worker
