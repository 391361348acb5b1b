// Applies a CacheLimiter to the replica files. See journal/page-cache.md.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <cmath>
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
  // Dirty pages cannot be dropped, so the cache of a worker that skips syncs is left to the kernel.
  // `set_cache_bypass` runs on `pool`, and tells whether transfers should avoid the cache.
  PageCache(asio::thread_pool& pool, ReplicaStore& store, bool skip_sync, std::function<void(bool)> set_cache_bypass);

  void record_synced(std::span<const ObjectId> ids);
  void record_downloaded(const ObjectId& id);
  void record_served(const ObjectId& id);
  // Keeps the inputs of an attempt in the cache. Each call needs one unpin_inputs with the same ids.
  void pin_inputs(std::span<const ObjectId> ids);
  void unpin_inputs(std::span<const ObjectId> ids);
  // Call after the store has deleted the replicas.
  void record_deleted(std::span<const ObjectId> ids);

 private:
  // Calls `update(id, size_bytes)` on the pool for each large replica, and then drops what exceeds the limit.
  void update_limiter(std::span<const ObjectId> ids, std::function<void(const ObjectId&, uint64_t)> update);
  std::optional<ReplicaFile> find_large_replica(const ObjectId& id) const;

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
