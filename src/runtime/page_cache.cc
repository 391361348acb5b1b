#include "runtime/page_cache.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <asio/post.hpp>

namespace handoff::worker {
namespace {

constexpr uint64_t kLimitBytesPerCpu = 128 << 20;
// The tasks on a CPU read about this many replicas next. Evicting large ones would only add a wait for the disk.
constexpr size_t kMinCachedCountPerCpu = 16;
// Reading a smaller replica again costs mostly the latency of the disk.
constexpr uint64_t kMinReplicaBytes = 1 << 20;
constexpr double kMaxDiskBusyFraction = 0.9;

// Whether the kernel reports free pages to a hypervisor. Until a driver requests that, the order is out of range.
bool has_free_page_reporting() {
  constexpr uint32_t kMaxPageOrder = 10;
  uint32_t order = 0;
  return absl::SimpleAtoi(read_file("/sys/module/page_reporting/parameters/page_reporting_order").value_or(""),
                          &order) &&
         order <= kMaxPageOrder;
}

}  // namespace

PageCache::PageCache(asio::thread_pool& pool, ReplicaStore& store, uint32_t cpus, bool skip_sync,
                     std::function<void(bool)> set_cache_bypass)
    : pool_(pool),
      store_(store),
      is_enabled_(!skip_sync && has_free_page_reporting()),
      set_cache_bypass_(std::move(set_cache_bypass)),
      disk_load_(get_disk_stat_path(store.get_jobs_directory())),
      limiter_(cpus * kLimitBytesPerCpu, cpus * kMinCachedCountPerCpu) {}

void PageCache::record_event(Event event, std::span<const ObjectId> ids) {
  const auto is_large = [this](const ObjectId& id) { return get_evictable_bytes(id) > 0; };
  if (!is_enabled_ || !(event == Event::kDeleted ? has_seen_large_replica_.load() : std::ranges::any_of(ids, is_large)))
    return;
  has_seen_large_replica_ = true;
  asio::post(pool_, [this, event, ids = std::vector(ids.begin(), ids.end())] {
    const bool was_empty = limiter_.is_empty();
    for (const ObjectId& id : ids) update_limiter(event, id);
    // The idle time before a job would hide that the job saturates the disk.
    if (was_empty && !limiter_.is_empty()) disk_load_.restart_measurement(get_time_us());
    evict_replicas();
    set_cache_bypass_(bypasses_cache_);
  });
}

void PageCache::update_limiter(Event event, const ObjectId& id) {
  const uint64_t size_bytes = get_evictable_bytes(id);
  if (event == Event::kDeleted || size_bytes == 0) return limiter_.forget_replica(id);
  if (event == Event::kPinned) return limiter_.pin_replica(id);
  if (event == Event::kUnpinned) limiter_.unpin_replica(id);
  // A download that has bypassed the cache must not displace the replicas that are in it.
  limiter_.record_use(id, size_bytes, event != Event::kServed && !(event == Event::kDownloaded && bypasses_cache_));
}

void PageCache::evict_replicas() {
  if (limiter_.is_empty()) bypasses_cache_ = false;
  for (const ObjectId& id : limiter_.take_evictions()) {
    // While the disk is busy, the replica is left to the kernel.
    bypasses_cache_ = disk_load_.measure_busy_fraction(get_time_us()) <= kMaxDiskBusyFraction;
    if (bypasses_cache_) store_.drop_cached_pages(id);
  }
}

uint64_t PageCache::get_evictable_bytes(const ObjectId& id) const {
  const std::shared_ptr<SharedFile> replica = store_.find_replica(id);
  return replica && replica->digest.size_bytes >= kMinReplicaBytes ? replica->digest.size_bytes : 0;
}

}  // namespace handoff::worker
