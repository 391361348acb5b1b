#include "runtime/page_cache.h"

#include <algorithm>
#include <array>
#include <asio/post.hpp>
#include <cmath>

#include "base/clock.h"
#include "base/log.h"

namespace handoff::worker {
namespace {

constexpr uint64_t kInitialLimitBytes = 128 << 20;
// Reading a smaller replica again costs mostly the latency of the disk.
constexpr uint64_t kMinReplicaBytes = 1 << 20;

constexpr size_t kProbeFileBytes = 16 << 20;
// A host may supply memory in units of this size.
constexpr size_t kHugePageBytes = 2 << 20;
// In seconds per byte. Writes into reused pages differ by up to half of this on a busy core.
constexpr double kMinFreshPageCost = 1e-9;
// With more idle time than this, the CPUs do not limit the worker, and the disk may.
constexpr double kMaxIdleFraction = 0.25;

void drop_cached_pages(const std::string& path) {
  if (const auto file = open_replica(path); file.ok()) ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

// Writes a temporary file, which is deleted before it reaches the disk. Returns the CPU seconds per byte of each
// kHugePageBytes, in ascending order.
absl::StatusOr<std::vector<double>> measure_write_costs(const std::filesystem::path& directory, size_t write_bytes) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(directory, O_WRONLY | O_TMPFILE));
  const std::string block(write_bytes, 'x');
  std::vector<double> costs(kProbeFileBytes / kHugePageBytes);
  for (double& cost : costs) {
    const TimeUs start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    for (size_t offset = 0; offset < kHugePageBytes; offset += write_bytes) {
      HANDOFF_RETURN_IF_ERROR(write_all(file.get(), block));
    }
    cost = to_seconds(read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us) / kHugePageBytes;
  }
  std::ranges::sort(costs);
  return costs;
}

// Returns how many CPU seconds more a byte of fresh page cache costs than a byte that was just freed, or 0 if the
// writes show no difference of kMinFreshPageCost.
double measure_fresh_page_cost(const std::filesystem::path& directory) {
  // Large writes take large blocks of free memory, which a virtual machine returns to its host, and small writes tend
  // to take the pages that were freed last. Any file can get both kinds, so quartiles are compared instead of means.
  constexpr size_t kSmallBytes = 128 << 10;
  double reused_cost = INFINITY;
  double fresh_cost = 0;
  for (const size_t write_bytes : {kSmallBytes, kHugePageBytes, kSmallBytes}) {
    const absl::StatusOr<std::vector<double>> costs = measure_write_costs(directory, write_bytes);
    if (!costs.ok()) break;
    reused_cost = std::min(reused_cost, (*costs)[costs->size() / 4 - 1]);
    fresh_cost = std::max(fresh_cost, (*costs)[costs->size() * 3 / 4]);
    if (fresh_cost - reused_cost >= kMinFreshPageCost) return fresh_cost - reused_cost;
  }
  return 0;
}

// Returns the seconds per byte of reading the start of the file from the disk, or infinity after an error.
double measure_read_cost(int descriptor) {
  // Other threads and writes delay a read, so the fastest one counts.
  constexpr int kMaxReadCount = 12;
  constexpr TimeUs kMaxDurationUs = 200 * kMillisecond;
  struct alignas(4096) Buffer {
    char bytes[4 << 20];
  };
  const auto buffer = std::make_unique<Buffer>();
  double min_cost = INFINITY;
  const TimeUs deadline_us = get_time_us() + kMaxDurationUs;
  for (int index = 0; index < kMaxReadCount && get_time_us() < deadline_us; ++index) {
    const TimeUs start_us = get_time_us();
    const ssize_t size_bytes = ::pread(descriptor, buffer->bytes, sizeof(Buffer), 0);
    if (size_bytes > 0) min_cost = std::min(min_cost, to_seconds(get_time_us() - start_us) / size_bytes);
  }
  return min_cost;
}

}  // namespace

PageCache::PageCache(asio::thread_pool& pool, const ReplicaStore& store, bool skip_sync,
                     std::function<void(bool)> set_cache_bypass)
    : pool_(pool),
      store_(store),
      is_enabled_(!skip_sync),
      set_cache_bypass_(std::move(set_cache_bypass)),
      limiter_(kInitialLimitBytes, std::bind_front(&PageCache::measure_cost_ratio, this),
               [this] { return idle_meter_.get_idle_fraction() > kMaxIdleFraction; }) {}

void PageCache::set_free_disk_bytes(uint64_t free_bytes) { has_space_for_probe_ = free_bytes >= 16 * kProbeFileBytes; }

void PageCache::record_synced(std::span<const ObjectId> ids) {
  update_limiter(ids, [this](const ObjectId& id, uint64_t size_bytes) { limiter_.record_use(id, size_bytes, true); });
}

void PageCache::record_downloaded(const ObjectId& id) {
  // A download that has bypassed the cache must not displace the replicas that are in it.
  update_limiter({&id, 1}, [this](const ObjectId& id, uint64_t size_bytes) {
    limiter_.record_use(id, size_bytes, !limiter_.prefers_disk());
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
    idle_meter_.update_fraction();
    for (const ObjectId& id : limiter_.take_evictions()) {
      if (const std::optional<ReplicaFile> replica = find_large_replica(id)) drop_cached_pages(replica->path);
    }
    set_cache_bypass_(limiter_.prefers_disk());
  });
}

std::optional<ReplicaFile> PageCache::find_large_replica(const ObjectId& id) const {
  std::optional<ReplicaFile> replica = store_.find_replica(id);
  if (replica && replica->digest.size_bytes < kMinReplicaBytes) return std::nullopt;
  return replica;
}

double PageCache::measure_cost_ratio(const ObjectId& id) {
  const std::optional<ReplicaFile> replica = find_large_replica(id);
  // The replica may be deleted during the first measurement.
  const absl::StatusOr<FileDescriptor> file = open_file(replica ? replica->path : "", O_RDONLY | O_NONBLOCK | O_DIRECT);
  if (!file.ok()) return INFINITY;
  if (has_space_for_probe_ && fresh_page_cost_ == 0) {
    const std::filesystem::path directory = std::filesystem::path(replica->path).parent_path();
    fresh_page_cost_ = measure_fresh_page_cost(directory);
  }
  if (fresh_page_cost_ == 0) return INFINITY;
  read_cost_ = std::min(read_cost_, measure_read_cost(file->get()));
  log_debug("page cache: fresh memory costs {:.2f} s/GB more than reused memory, and disk reads cost {:.2f} s/GB",
            fresh_page_cost_ * 1e9, read_cost_ * 1e9);
  return read_cost_ / fresh_page_cost_;
}

}  // namespace handoff::worker
