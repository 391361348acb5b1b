#include "runtime/page_cache.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <asio/post.hpp>

namespace handoff::worker {
namespace {

constexpr uint64_t kLimitBytes = 128 << 20;
// Reading a smaller replica again costs mostly the latency of the disk.
constexpr uint64_t kMinReplicaBytes = 1 << 20;
constexpr double kMaxDiskBusyFraction = 0.5;

// Whether the kernel reports free pages to a hypervisor. Until a driver requests that, the order is out of range.
bool has_free_page_reporting() {
  constexpr uint32_t kMaxPageOrder = 10;
  uint32_t order = 0;
  return absl::SimpleAtoi(read_file("/sys/module/page_reporting/parameters/page_reporting_order").value_or(""),
                          &order) &&
         order <= kMaxPageOrder;
}

}  // namespace

PageCache::PageCache(asio::thread_pool& pool, ReplicaStore& store, bool skip_sync,
                     std::function<void(bool)> set_cache_bypass)
    : pool_(pool),
      store_(store),
      is_enabled_(!skip_sync && has_free_page_reporting()),
      set_cache_bypass_(std::move(set_cache_bypass)),
      disk_load_(get_disk_stat_path(store.get_jobs_directory())),
      limiter_(kLimitBytes) {}

void PageCache::record_synced(std::span<const ObjectId> ids) {
  update_limiter(ids, [this](const ObjectId& id, uint64_t size_bytes) { limiter_.record_use(id, size_bytes, true); });
}

void PageCache::record_downloaded(const ObjectId& id) {
  // A download that has bypassed the cache must not displace the replicas that are in it.
  update_limiter({&id, 1}, [this](const ObjectId& id, uint64_t size_bytes) {
    limiter_.record_use(id, size_bytes, !bypasses_cache_);
  });
}

void PageCache::record_served(const ObjectId& id) {
  update_limiter({&id, 1},
                 [this](const ObjectId& id, uint64_t size_bytes) { limiter_.record_use(id, size_bytes, false); });
}

void PageCache::pin_inputs(std::span<const ObjectId> ids) {
  update_limiter(ids, [this](const ObjectId& id, uint64_t) { limiter_.pin_replica(id); });
}

void PageCache::unpin_inputs(std::span<const ObjectId> ids) {
  update_limiter(ids, [this](const ObjectId& id, uint64_t size_bytes) {
    limiter_.unpin_replica(id);
    limiter_.record_use(id, size_bytes, true);
  });
}

void PageCache::record_deleted(std::span<const ObjectId> ids) {
  if (!has_seen_large_replica_) return;
  asio::post(pool_, [this, ids = std::vector(ids.begin(), ids.end())] {
    for (const ObjectId& id : ids) limiter_.forget_replica(id);
    if (limiter_.is_empty()) set_cache_bypass_(bypasses_cache_ = false);
  });
}

void PageCache::update_limiter(std::span<const ObjectId> ids, std::function<void(const ObjectId&, uint64_t)> update) {
  const auto is_large = [this](const ObjectId& id) { return find_large_replica(id).has_value(); };
  if (!is_enabled_ || std::ranges::none_of(ids, is_large)) return;
  has_seen_large_replica_ = true;
  asio::post(pool_, [this, ids = std::vector(ids.begin(), ids.end()), update = std::move(update)] {
    // A replica that is found here is forgotten after this update, if it is deleted.
    for (const ObjectId& id : ids) {
      if (const std::optional<ReplicaFile> replica = find_large_replica(id)) update(id, replica->digest.size_bytes);
    }
    const std::vector<ObjectId> evicted_ids = limiter_.take_evictions();
    if (evicted_ids.empty()) return;
    // While the disk is busy, these replicas are left to the kernel.
    bypasses_cache_ = disk_load_.measure_busy_fraction(get_time_us()) <= kMaxDiskBusyFraction;
    set_cache_bypass_(bypasses_cache_);
    if (!bypasses_cache_) return;
    for (const ObjectId& id : evicted_ids) store_.drop_cached_pages(id);
  });
}

std::optional<ReplicaFile> PageCache::find_large_replica(const ObjectId& id) const {
  std::optional<ReplicaFile> replica = store_.find_replica(id);
  if (replica && replica->digest.size_bytes < kMinReplicaBytes) return std::nullopt;
  return replica;
}

}  // namespace handoff::worker
