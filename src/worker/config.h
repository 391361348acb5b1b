// The settings and the initial state of the worker's state machine.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "worker/effects.h"

namespace handoff::worker {

using ResourceCounts = std::map<std::string, uint32_t>;  // By name, such as "gpu".

// The default of --disk-limit for a file system that has `available_bytes` for the worker directory.
inline uint64_t compute_default_disk_limit(uint64_t available_bytes) { return available_bytes / 10 * 9; }

struct Config {
  std::string name;
  uint64_t incarnation = 0;  // Random, per process.
  uint64_t machine_id = 0;   // Equal for the workers of one running kernel. 0: unknown.
  uint64_t lock_id = 0;      // Hello.lock_id.
  uint64_t location_id = 0;  // Hello.location_id.
  uint32_t cpus = 1;
  uint64_t memory_bytes = 0;
  uint64_t disk_limit_bytes = 0;        // For replicas, downloads and sandboxes.
  uint64_t max_disk_limit_bytes = 0;    // The limit if no other program used the file system.
  bool has_default_disk_limit = false;  // It rises with the free space of the file system.
  // A drain kills the attempts that still run after half of this time, and exits at its end even if it is incomplete.
  TimeUs drain_timeout_us = 60 * kSecond;
  TimeUs idle_timeout_us = 0;  // Drain after this long without an attempt. 0: never.
  TimeUs time_limit_us = 0;    // Drain in time to exit this long after the start. 0: never. Events move it.
  ResourceCounts resource_counts;
  std::string environment;  // Hello.environment.
  std::string zone;
  std::string allocation;
  bool is_ephemeral = false;  // Hello.is_ephemeral.

  // The duration of the drain that ends at `time_limit_us`.
  TimeUs get_final_drain_us() const { return std::min(drain_timeout_us, time_limit_us / 2); }
  // The most attempts that may be reported and not yet synced. A report frees the slot at the scheduler, so without a
  // limit a worker would keep claiming tasks while its disk falls behind.
  uint32_t get_max_early_report_count() const { return 2 * cpus; }
};

// What the worker directory holds at the start, once the host has removed sandboxes and partial replicas.
struct DirectoryState {
  Identity identity;
  std::vector<StoredReplica> replicas;
  std::vector<JobId> jobs;                    // The directories under jobs/.
  std::vector<ObjectId> unreadable_replicas;  // Not in `replicas`. The host keeps their files.
};

}  // namespace handoff::worker
