// A machine with a worker directory, on which worker processes start and end.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/shared_resource.h"
#include "simulation/transfer.h"
#include "simulation/worker_disk.h"
#include "simulation/world.h"

namespace handoff::simulation {

class WorkerHost;

// Totals over all processes of one machine.
struct WorkerStatistics {
  uint64_t peak_disk_bytes = 0;
  uint64_t peak_allocated_bytes = 0;  // Counts each download with its final size.
  double busy_cpu_seconds = 0;
  double work_cpu_seconds = 0;                       // What the commands would have taken at full speed on idle cores.
  uint64_t overrun_count = 0;                        // Attempts that wrote more than their reserved_disk_bytes.
  std::vector<std::pair<TimeUs, TimeUs>> lifetimes;  // The start and the end of each process. INT64_MAX: it runs.
};

class WorkerMachine {
 public:
  WorkerMachine(World& world, uint32_t index);
  ~WorkerMachine();

  // Starts a process on the directory after `delay_us`, unless one runs by then.
  void schedule_start(TimeUs delay_us);
  // Ends the process and its tasks, if there is one.
  void stop_process(bool is_power_loss);
  // Like stop_process, and the supervisor then tells the scheduler.
  void kill_process();
  // Null while no process runs.
  WorkerHost* get_host() const;

  // Whether a process has been running for long enough to have connected and cleaned up.
  bool has_settled() const;

  // Whether and how far `client` could download these bytes from this machine now.
  SourceState get_source_state(NodeId client, const ObjectId& id, const ObjectContent& content) const;
  TimeUs draw_disk_duration(TimeUs base_us);
  // The present factor on CPU times, without and with the Degradation.
  double get_base_slowdown() const;
  double get_slowdown() const;
  // Call when a command starts or ends. A CPU is busy while a command has it or it does the work of a machine cost.
  void add_command_cpus(int64_t cpu_change);
  int64_t get_busy_cpu_count() const { return busy_cpu_count_; }

  // Calls `on_end` once one of the worker's threads has had `cpu_us` of a core at full speed.
  void queue_background_work(double cpu_us, Action on_end);
  // Calls `on_end` in the running process once `size_bytes` are hashed and durable.
  void sync_bytes(uint64_t size_bytes, Action on_end);

  World& world;
  const uint32_t index;
  const NodeId node;
  const std::string name;
  const WorkerSettings& settings;
  WorkerDisk disk;
  SharedResource cores;
  WorkerStatistics statistics;

  // The faults that are in effect.
  TimeUs corrupt_transfers_until = 0;
  TimeUs failing_disk_until = 0;
  TimeUs slow_disk_until = 0;
  TimeUs max_disk_delay_us = 0;
  std::optional<TimeUs> restart_delay_after_drain_us;  // Set by the first drain.

 private:
  void start_background_work();

  SharedResource disk_bandwidth_;
  std::deque<std::pair<double, Action>> background_queue_;
  uint32_t busy_thread_count_ = 0;
  int64_t command_cpu_count_ = 0;
  int64_t busy_cpu_count_ = 0;
  std::unique_ptr<WorkerHost> host_;
  TimeUs start_time_ = 0;
  bool is_powered_off_ = false;
};

}  // namespace handoff::simulation
