// Applies a CacheLimiter to the replica files. See journal/page-cache.md.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <span>

#include "runtime/disk_load.h"
#include "store/cache_limiter.h"
#include "store/replica_store.h"

namespace handoff::worker {

// Some virtual machines return their free pages to the host, and the next use of such a page costs ten times as much
// CPU time as reading it from the disk. There, while the disk has capacity to spare, the least recently used replicas
// are dropped from the cache, so that new files reuse their pages. Elsewhere the cache is left to the kernel.
//
// Thread-safe and non-blocking: the work runs on `pool`, which must have one thread. Affects speed only.
class PageCache {
 public:
  // The inputs of an attempt stay in the cache from kPinned until kUnpinned.
  enum class Event { kSynced, kDownloaded, kServed, kPinned, kUnpinned, kDeleted };

  // Dirty pages cannot be dropped, so the cache of a worker that skips syncs is left to the kernel.
  // `set_cache_bypass` runs on `pool`, and tells whether transfers should avoid the cache.
  PageCache(asio::thread_pool& pool, ReplicaStore& store, uint32_t cpus, bool skip_sync,
            std::function<void(bool)> set_cache_bypass);

  // Call it with kDeleted after the store has deleted the replicas.
  void record_event(Event event, std::span<const ObjectId> ids);

 private:
  void update_limiter(Event event, const ObjectId& id);
  void evict_replicas();
  // Returns 0 for a replica that is absent or too small to evict.
  uint64_t get_evictable_bytes(const ObjectId& id) const;

  asio::thread_pool& pool_;
  ReplicaStore& store_;
  const bool is_enabled_;
  const std::function<void(bool)> set_cache_bypass_;
  std::atomic<bool> has_seen_large_replica_ = false;
  DiskLoad disk_load_;
  CacheLimiter limiter_;
  bool bypasses_cache_ = false;
};

}  // namespace handoff::worker
