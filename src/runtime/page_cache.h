// Applies a CacheLimiter to the replica files. See journal/page-cache.md.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <cmath>
#include <span>

#include "runtime/idle_meter.h"
#include "store/cache_limiter.h"
#include "store/replica_store.h"

namespace handoff::worker {

// Thread-safe and non-blocking: the work runs on `pool`, which must have one thread. Affects speed only.
class PageCache {
 public:
  // Dirty pages cannot be dropped, so the cache of a worker that skips syncs is left to the kernel.
  // `set_cache_bypass` runs on `pool`, and tells whether transfers should avoid the cache.
  PageCache(asio::thread_pool& pool, const ReplicaStore& store, bool skip_sync,
            std::function<void(bool)> set_cache_bypass);

  // A measurement writes a temporary file, and is skipped while little of the disk limit is free.
  void set_free_disk_bytes(uint64_t free_bytes);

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
  double measure_cost_ratio(const ObjectId& id);

  asio::thread_pool& pool_;
  const ReplicaStore& store_;
  const bool is_enabled_;
  const std::function<void(bool)> set_cache_bypass_;
  std::atomic<bool> has_space_for_probe_ = false;
  std::atomic<bool> has_seen_large_replica_ = false;
  IdleMeter idle_meter_;
  CacheLimiter limiter_;
  // Both in seconds per byte.
  double fresh_page_cost_ = 0;   // 0 until a probe has shown one.
  double read_cost_ = INFINITY;  // The lowest so far, because disturbances only raise it.
};

}  // namespace handoff::worker
