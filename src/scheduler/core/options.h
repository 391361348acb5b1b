// Settings of the scheduler's state machine.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "protocol/ids.h"

namespace handoff {

class Commands;
class Policy;
using PolicyFactory = std::function<std::unique_ptr<Policy>(const Commands& commands)>;

enum class ReplicationPolicy : uint8_t { kCostAware, kNone, kAll };

// What the two copies of a protected object must not share. kMachine means the zone where the workers state two.
enum class ProtectionMode : uint8_t { kMachine, kWorker, kNone };

struct SchedulerOptions {
  // Heartbeats are sent ten times per lease. A silent worker is declared lost after 1.2 leases.
  TimeUs lease_us = 10 * kSecond;
  // How long a consumer waits for the holder of an input that cannot be recomputed to return.
  TimeUs missing_input_timeout_us = 20 * kSecond;
  // A task fails after this many workers were lost while it ran on them.
  uint32_t max_worker_losses = 5;
  // No further worker can join, as in a local run, so no job waits for more disk space.
  bool has_fixed_workers = false;
  ProtectionMode protection_mode = ProtectionMode::kMachine;
  TimeUs digest_interval_us = 60 * kSecond;
  // A snapshot is due once the journal since the last one exceeds both this and about half a snapshot.
  uint64_t snapshot_interval_bytes = 16 << 20;
  // From the error of a journal that a worker has marked as outdated. It clears only that mark.
  std::string confirmation_code;
  // Of the group that this scheduler leads. A start from copies of the members' directories gets a new one. 0: no
  // group.
  uint64_t generation_id = 0;
  // Outputs whose sync takes longer may be prefetched before it ends. 0: never. See journal/early-copies.md.
  TimeUs early_report_delay_us = 50 * kMillisecond;
  // A task can overfill a smaller disk before its worker's next sample, so there a task without an estimate reserves
  // all of it. See journal/disk-limit.md.
  uint64_t min_shared_disk_bytes = 32 << 20;
  // Scales the work that one turn may do; see metrics.h. Tests lower it, so that small jobs are sliced too.
  uint64_t work_budget = 4096;

  // kNone moves the fewest bytes and suits workers that are never lost. kAll minimizes reruns and suits a network that
  // is far faster than the tasks. journal/replication.md.
  ReplicationPolicy replication = ReplicationPolicy::kCostAware;
  // Empty: the default policy. The simulator compares it with others.
  PolicyFactory make_policy;
};

// The margin covers clock drift and the time that a worker needs to freeze its tasks.
inline TimeUs get_loss_timeout(TimeUs lease_us) { return lease_us + lease_us / 5; }

}  // namespace handoff
