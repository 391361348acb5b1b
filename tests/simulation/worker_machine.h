// A machine with a worker directory, on which worker processes start and end.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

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
  uint64_t overrun_count = 0;  // Attempts that wrote more than their reserved_disk_bytes.
};

class WorkerMachine {
 public:
  WorkerMachine(World& world, uint32_t index);
  ~WorkerMachine();

  // Starts a process on the directory after `delay_us`, unless one runs by then.
  void schedule_start(TimeUs delay_us);
  // Ends the process and its tasks, if there is one.
  void stop_process(bool is_power_loss);
  // Null while no process runs.
  WorkerHost* get_host() const;

  // Whether a process has been running for long enough to have connected and cleaned up.
  bool has_settled() const;

  // Whether and how far `client` could download these bytes from this machine now.
  SourceState get_source_state(NodeId client, const ObjectId& id, const ObjectContent& content) const;
  TimeUs draw_disk_duration(TimeUs base_us);

  World& world;
  const uint32_t index;
  const NodeId node;
  const std::string name;
  const WorkerSettings& settings;
  WorkerDisk disk;
  WorkerStatistics statistics;

  // The faults that are in effect.
  TimeUs corrupt_transfers_until = 0;
  TimeUs failing_disk_until = 0;
  TimeUs slow_disk_until = 0;
  TimeUs max_disk_delay_us = 0;
  std::optional<TimeUs> restart_delay_after_drain_us;  // Set by the first drain.

 private:
  std::unique_ptr<WorkerHost> host_;
  TimeUs start_time_ = 0;
  bool is_powered_off_ = false;
};

}  // namespace handoff::simulation
