// The complete input of one simulation: machines, jobs and faults.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "job/job_graph.h"
#include "protocol/client.pb.h"
#include "scheduler/core/options.h"

namespace handoff::simulation {

// From `start_time` on, a worker's new tasks and its link are this many times slower.
struct Degradation {
  TimeUs start_time = 0;
  double cpu_factor = 1;
  double link_factor = 1;
};

struct WorkerSettings {
  uint32_t cpus = 1;
  uint64_t memory_bytes = 4ULL << 30;
  uint64_t disk_limit_bytes = 6ULL << 30;
  double link_bytes_per_second = 100e6;  // Each way.
  double slowdown = 1;                   // Multiplies task run times.
  TimeUs start_time = 0;
  Degradation degradation;
  uint64_t machine_id = 0;
  uint32_t zone = 0;
  TimeUs time_limit_us = 0;  // The worker does not return after it.
  std::map<std::string, uint32_t> resource_counts;
  bool reports_exit = true;   // Whether its supervisor survives a crash of the worker process and sends WorkerExited.
  bool is_ephemeral = false;  // Its directory is deleted when it exits after a drain.
};

// What differs between two workers of different zones. 0 turns a cost off.
struct CrossZoneSettings {
  double pair_bytes_per_second = 0;     // Replaces HardwareSettings::pair_bytes_per_second.
  double shared_bytes_per_second = 0;   // The most that all workers of one zone can send to another zone.
  double extra_cpu_seconds_per_gb = 0;  // At each end.
  TimeUs extra_round_trip_us = 0;
};

struct HardwareSettings {
  TimeUs round_trip_us = 2 * kMillisecond;
  TimeUs journal_sync_us = kMillisecond;
  TimeUs replica_sync_us = 5 * kMillisecond;
  TimeUs delete_us = 200;
  TimeUs spawn_us = kMillisecond;
  TimeUs background_work_us = kMillisecond;
  // Each of the durations above is multiplied by a random factor between 1 and this.
  double max_jitter_factor = 1;
  double read_bytes_per_second = 4e9;  // The rates at which a task reads inputs and writes outputs.
  double write_bytes_per_second = 1.25e9;
  double client_link_bytes_per_second = 1e9;
  uint64_t chunk_bytes = 1 << 20;  // The unit in which transfers share links and relays forward.

  // Machine costs; 0 turns one off. With a CPU cost, the tasks' reads and writes share the cores with that work.
  double transfer_cpu_seconds_per_gb = 0;  // At the sender, and again at the receiver.
  double store_cpu_seconds_per_gb = 0;     // To hash and sync an output or a durable download.
  double sync_bytes_per_second = 0;        // Shared by the syncs of one worker.
  double pair_bytes_per_second = 0;        // The most that one worker can send to one other worker.
  double start_cpu_us = 0;                // The worker's work for an attempt while it holds a slot and has not started.
  double speed_drift = 0;                 // Each worker's slowdown varies with time by up to this share, either way.
  TimeUs drift_period_us = 20 * kSecond;  // The time between two independent values of that factor.
  CrossZoneSettings cross_zone;
  bool has_exact_sleeps = false;  // Whether --sleep-ms is a sleep, which WorkerSettings::slowdown does not lengthen.

  bool has_cpu_costs() const { return transfer_cpu_seconds_per_gb > 0 || store_cpu_seconds_per_gb > 0; }
};

struct JobScenario {
  std::shared_ptr<const JobGraph> graph;
  std::string source;  // The job file, for traces.
  TimeUs submit_time = 0;
  TimeUs collector_delay_us = 0;
  std::optional<TimeUs> cancel_time;
  double repeat_probability = 0;   // That a client discards a reply and repeats the request.
  bool may_exceed_disks = false;   // A failure for lack of disk space is legitimate.
  bool has_minimal_disks = false;  // The job fits unless there is a loss.
  bool has_kept_results = false;   // In place of [files]. The client serves uploads until the job ends.
  // The job takes over from this one, and is submitted `submit_time` after that has become held or has ended.
  std::optional<uint32_t> predecessor_index;
};

inline bool is_disk_space_error(const std::string& error) { return error.starts_with("the job does not fit"); }
inline bool has_failed_for_disk_space(const pb::JobStatus& status) {
  return !status.errors().empty() && is_disk_space_error(status.errors(0));
}

enum class FaultKind : uint8_t {
  kConnectionReset,    // Of a worker's control connection.
  kDelay,              // Everything that a worker sends or receives takes up to `magnitude` microseconds longer.
  kPartition,          // A worker is cut off both ways.
  kOutgoingPartition,  // What a worker sends is lost.
  kIncomingPartition,  // What a worker receives is lost.
  kControlPartition,   // A worker reaches its peers but not the scheduler.
  kPeerPartition,      // What a worker sends to the next worker is lost.
  kBlockedDataPort,    // Nobody can connect to a worker's data port.
  kWorkerPause,        // The worker process hangs; its supervisor and tasks go on.
  kWorkerCrash,        // The process dies and restarts on its directory.
  kWorkerPowerLoss,    // Likewise, but connections stay half-open and unsynced files may vanish.
  kEmptyDisk,          // Power loss, and a restart with an empty directory.
  kStaleDisk,          // Power loss, and a restart with an earlier copy of the directory.
  kCorruptReplica,     // One stored replica is damaged.
  kCorruptTransfer,    // A worker's downloads are damaged in transit.
  kFailingDisk,        // A worker's downloads and attempts fail with I/O errors.
  kSlowWorkerDisk,     // A worker's syncs and deletes take up to `magnitude` microseconds longer.
  kDrain,              // A worker gets SIGTERM; a new one starts `duration_us` after its exit.
  kDrainRequest,       // Likewise, by a client's request.
  kSchedulerPause,
  // After the next three, `magnitude` is the argument of SchedulerHost::delay_next_restore.
  kSchedulerCrash,      // Connections are reset; a suffix of the unsynced journal records is lost.
  kSchedulerPowerLoss,  // Likewise, but connections stay half-open.
  kSchedulerFailover,   // Another member of a group takes over; see SchedulerHost::depose_leader.
  kSchedulerPartition,  // The scheduler is cut off from everybody.
  kSlowJournal,         // Journal syncs take up to `magnitude` microseconds longer.
  kSchedulerBacklog,    // Workers' reports wait up to `magnitude` microseconds; heartbeats and Hello overtake them.
  kClientCrash,         // Every submitter and collector dies and restarts.
  kCount,               // Of the kinds above. Only add_storage draws the following ones, which harm no worker.
  kStoreOutage,         // Requests to the storage time out.
  kStoreRefusal,        // They fail at once.
  kStorePartition,      // Those of one worker time out.
  kLostStoredObject,    // One stored copy or exported result disappears.
  kCorruptStoredObject,
};

struct Fault {
  TimeUs time = 0;
  FaultKind kind = FaultKind::kConnectionReset;
  uint32_t worker = 0;
  TimeUs duration_us = 0;
  TimeUs magnitude = 0;
};

// Lengthens running tasks.
struct TaskDelay {
  TimeUs time = 0;
  uint32_t worker = 0;
  double factor = 1;   // On the remaining time of each task of the worker.
  TimeUs hang_us = 0;  // Added to one task, of this worker or else of the next one that runs a task.
};

// policies.h describes the others.
enum class PolicyKind : uint8_t { kDefault, kGreedy, kHostile };

struct Scenario {
  uint64_t seed = 0;
  PolicyKind policy = PolicyKind::kDefault;
  SchedulerOptions scheduler_options;
  TimeUs drain_timeout_us = 60 * kSecond;
  HardwareSettings hardware;
  std::vector<WorkerSettings> workers;
  bool has_stated_zones = false;  // Whether the workers have --zone.
  std::vector<JobScenario> jobs;
  std::vector<Fault> faults;
  std::vector<TaskDelay> task_delays;
  std::optional<uint32_t> worker_hidden_from_clients;  // They never reach its data port.

  // The probability that a host waits for further events, up to the delay below, before it takes the effects.
  double event_batching_probability = 0;
  TimeUs max_batching_delay_us = 0;
  double snapshot_probability = 0;      // Per journal record, in addition to the snapshots that are due.
  uint32_t invariant_check_period = 0;  // Scheduler::check_invariants runs once in this many turns. 0: never.
  TimeUs deadline = 0;                  // Every job must have ended by then.
  bool is_checked = true;  // Whether PromiseChecker observes the run. Its cost grows with the number of workers.
  bool is_traced = false;
  bool is_measured = false;       // Whether to record the TaskTimeline and the scheduler's CPU time.
  TimeUs status_interval_us = 0;  // How often to print the status of the running job. 0: never.
};

}  // namespace handoff::simulation
