// Decides which replicas stay in the page cache. See journal/page-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "protocol/ids.h"

namespace handoff::worker {

// On a virtual machine whose host supplies each page at its first use, a page that was just freed can be cheaper than
// a fresh one by more than it costs to read a replica from the disk again. There the limiter evicts the least recently
// used replicas, so that new files reuse their pages. Elsewhere it raises its limit and evicts nothing.
// Performs no I/O itself. Not thread-safe.
class CacheLimiter {
 public:
  // Returns the cost of reading a byte of the replica from the disk, divided by the extra cost of a fresh byte of
  // memory.
  using CostProbe = std::function<double(const ObjectId&)>;

  CacheLimiter(uint64_t initial_limit_bytes, CostProbe measure_cost_ratio)
      : initial_limit_bytes_(initial_limit_bytes), measure_cost_ratio_(std::move(measure_cost_ratio)) {}

  // Records that a synced replica is in the page cache. It is evicted last if `expects_reuse`, and otherwise first.
  void record_use(const ObjectId& id, uint64_t size_bytes, bool expects_reuse);
  // A pinned replica is neither counted nor evicted. Calls nest, and record_use must follow the last unpin_replica.
  void pin_replica(const ObjectId& id);
  void unpin_replica(const ObjectId& id);
  // Also removes the pins of the replica.
  void forget_replica(const ObjectId& id);

  // Forgets and returns the replicas that the caller should drop from the page cache.
  std::vector<ObjectId> take_evictions();
  // Whether a probe has shown that reading from the disk is cheaper than a fresh page.
  bool prefers_disk() const { return cost_ratio_.has_value(); }

 private:
  using Entry = std::pair<ObjectId, uint64_t>;
  using EvictionOrder = std::list<Entry>;

  void remove_entry(const ObjectId& id);

  const uint64_t initial_limit_bytes_;
  const CostProbe measure_cost_ratio_;
  EvictionOrder eviction_order_;  // Unpinned replicas with their sizes.
  absl::flat_hash_map<ObjectId, EvictionOrder::iterator> positions_;
  absl::flat_hash_map<ObjectId, uint32_t> pin_counts_;
  absl::flat_hash_map<ObjectId, double> read_costs_;  // Of its evictions, in units of the cost of its memory.
  uint64_t cached_bytes_ = 0;
  uint64_t limit_bytes_ = initial_limit_bytes_;
  std::optional<double> cost_ratio_;  // Set once a probe has shown that evictions pay off.
};

}  // namespace handoff::worker
