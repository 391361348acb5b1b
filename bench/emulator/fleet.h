// What the emulated workers of one process share.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/access_file.h"
#include "net/tls_context.h"

namespace handoff {

struct FleetOptions {
  uint32_t worker_count = 400;
  uint32_t spare_worker_count = 0;  // Further workers, which wait for the command `join`.
  uint32_t cpus = 1;
  uint64_t disk_limit_bytes = uint64_t{6} << 30;
  uint64_t link_bytes_per_second = 0;         // Of each worker's downloads. 0: they take no time.
  uint64_t default_output_bytes = 5'000'000;  // For an output without an OUTPUT:BYTES argument.
  uint32_t task_ms = 0;                       // Mean run time, on top of the command's --sleep-ms.
  bool has_collector = true;
};

// Thread-safe.
class Fleet {
 public:
  // What a worker's peers see of it.
  struct Member {
    std::atomic<bool> is_killed = false;
    std::atomic<bool> has_started_attempt = false;
    std::atomic<uint32_t> running_attempt_count = 0;
    std::atomic<uint64_t> sent_bytes = 0;
    std::atomic<uint64_t> stored_bytes = 0;
  };

  Fleet(const FleetOptions& fleet_options, const Access& cluster_access)
      : options(fleet_options),
        access(cluster_access),
        tls(access.secret),
        members(options.worker_count + options.spare_worker_count) {}

  // Records the time from the report of an attempt's puts to its acknowledgement.
  void record_ack_latency(TimeUs latency_us);
  // Records that a worker has received an assignment just now.
  void record_assignment();

  // Returns one JSON object. Its latencies cover the time since the previous report.
  std::string take_report();

  const FleetOptions options;
  const Access access;
  const TlsContext tls;
  std::vector<Member> members;  // The worker id is the index plus 1.
  std::atomic<uint64_t> started_attempt_count = 0;
  std::atomic<uint64_t> finished_attempt_count = 0;
  std::atomic<uint64_t> complete_drain_count = 0;
  std::atomic<uint64_t> incomplete_drain_count = 0;
  std::atomic<uint64_t> lapsed_lease_count = 0;  // Counted when the lease is renewed.
  std::atomic<uint64_t> welcome_count = 0;

 private:
  std::mutex latency_mutex_;
  std::vector<TimeUs> ack_latencies_us_;
  TimeUs last_assignment_us_ = 0;
  TimeUs max_assignment_gap_us_ = 0;
};

}  // namespace handoff
