// Decides which replicas stay in the page cache. See journal/page-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <functional>
#include <list>
#include <vector>

#include "protocol/ids.h"

namespace handoff::worker {

// On a virtual machine whose host supplies each page at its first use, a page that was just freed can be cheaper than
// a fresh one by more than it costs to read a replica from the disk again. There the limiter evicts the least recently
// used replicas, so that new files reuse their pages. That trades disk time for CPU time. So elsewhere, and while CPUs
// are idle, it raises its limit and evicts nothing.
// Performs no I/O itself. Not thread-safe.
class CacheLimiter {
 public:
  // Returns the cost of reading a byte of the replica from the disk, divided by the extra cost of a fresh byte of
  // memory.
  using CostProbe = std::function<double(const ObjectId&)>;

  CacheLimiter(uint64_t initial_limit_bytes, CostProbe measure_cost_ratio, std::function<bool()> has_idle_cpus)
      : initial_limit_bytes_(initial_limit_bytes),
        measure_cost_ratio_(std::move(measure_cost_ratio)),
        has_idle_cpus_(std::move(has_idle_cpus)) {}

  // Records that a synced replica is in the page cache. It is evicted last if `expects_reuse`, and otherwise first.
  void record_use(const ObjectId& id, uint64_t size_bytes, bool expects_reuse);
  // A pinned replica is neither counted nor evicted. Calls nest, and record_use must follow the last unpin_replica.
  void pin_replica(const ObjectId& id);
  void unpin_replica(const ObjectId& id);
  // Also removes the pins of the replica.
  void forget_replica(const ObjectId& id);

  // Forgets and returns the replicas that the caller should drop from the page cache.
  std::vector<ObjectId> take_evictions();
  // Whether reading from the disk was cheaper than a fresh page when the limit was last exceeded.
  bool prefers_disk() const { return prefers_disk_; }

 private:
  struct Entry {
    ObjectId id;
    uint64_t size_bytes;
    bool expects_reuse;
  };
  using EvictionOrder = std::list<Entry>;

  void remove_entry(const ObjectId& id);

  const uint64_t initial_limit_bytes_;
  const CostProbe measure_cost_ratio_;
  const std::function<bool()> has_idle_cpus_;
  EvictionOrder eviction_order_;  // Of the unpinned replicas.
  absl::flat_hash_map<ObjectId, EvictionOrder::iterator> positions_;
  absl::flat_hash_map<ObjectId, uint32_t> pin_counts_;
  absl::flat_hash_map<ObjectId, double> read_costs_;  // Of its evictions, in units of the cost of its memory.
  uint64_t cached_bytes_ = 0;
  uint64_t limit_bytes_ = initial_limit_bytes_;
  uint64_t next_probe_bytes_ = 0;
  double cost_ratio_ = INFINITY;  // Of the last probe.
  bool prefers_disk_ = false;
};

}  // namespace handoff::worker
