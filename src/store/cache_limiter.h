// Decides which replicas stay in the page cache. See journal/page-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>
#include <vector>

#include "protocol/ids.h"

namespace handoff::worker {

// A least-recently-used list of the replicas that no attempt is using. Performs no I/O. Not thread-safe.
class CacheLimiter {
 public:
  // A replica that has been evicted this often has cost more reads than its memory would, and is left to the kernel.
  static constexpr uint32_t kMaxEvictionCount = 4;

  // The last `min_count` replicas stay even if they exceed `limit_bytes`.
  explicit CacheLimiter(uint64_t limit_bytes, size_t min_count = 0)
      : limit_bytes_(limit_bytes), min_count_(min_count) {}

  // Records that a replica is in the page cache. It is evicted last if `expects_reuse`, and otherwise first.
  void record_use(const ObjectId& id, uint64_t size_bytes, bool expects_reuse);

  // A pinned replica is neither counted nor evicted. Calls nest, and record_use must follow the last unpin_replica.
  void pin_replica(const ObjectId& id);
  void unpin_replica(const ObjectId& id);

  // Also removes the pins of the replica.
  void forget_replica(const ObjectId& id);

  bool is_empty() const { return replicas_.empty(); }

  // Removes the replicas that exceed the limit from the list, and returns them.
  std::vector<ObjectId> take_evictions();

 private:
  struct Replica {
    std::optional<std::list<ObjectId>::iterator> position;  // In eviction_order_.
    uint64_t size_bytes = 0;
    uint32_t pin_count = 0;
    uint32_t eviction_count = 0;
    bool expects_reuse = false;
  };

  void unlist_replica(Replica& replica);

  const uint64_t limit_bytes_;
  const size_t min_count_;
  absl::flat_hash_map<ObjectId, Replica> replicas_;
  std::list<ObjectId> eviction_order_;
  uint64_t listed_bytes_ = 0;
};

}  // namespace handoff::worker
