#include "store/cache_limiter.h"

#include <algorithm>

namespace handoff::worker {
namespace {

// An evicted replica may be read more than once.
constexpr double kMaxCostRatio = 0.5;

}  // namespace

void CacheLimiter::record_use(const ObjectId& id, uint64_t size_bytes, bool expects_reuse) {
  if (pin_counts_.contains(id)) return;
  remove_entry(id);
  const auto position = expects_reuse ? eviction_order_.end() : eviction_order_.begin();
  positions_.emplace(id, eviction_order_.insert(position, {id, size_bytes, expects_reuse}));
  cached_bytes_ += size_bytes;
}

void CacheLimiter::pin_replica(const ObjectId& id) {
  remove_entry(id);
  ++pin_counts_[id];
}

void CacheLimiter::unpin_replica(const ObjectId& id) {
  const auto entry = pin_counts_.find(id);
  if (entry != pin_counts_.end() && --entry->second == 0) pin_counts_.erase(entry);
}

void CacheLimiter::forget_replica(const ObjectId& id) {
  const uint64_t previous_bytes = cached_bytes_;
  remove_entry(id);
  // The host takes free pages back, so that they are fresh again.
  limit_bytes_ -= std::min(limit_bytes_ - initial_limit_bytes_, previous_bytes - cached_bytes_);
  pin_counts_.erase(id);
  read_costs_.erase(id);
  if (cached_bytes_ > 0 || !pin_counts_.empty()) return;
  limit_bytes_ = initial_limit_bytes_;
  next_probe_bytes_ = 0;
  prefers_disk_ = false;
}

std::vector<ObjectId> CacheLimiter::take_evictions() {
  std::vector<ObjectId> ids;
  if (cached_bytes_ <= limit_bytes_) return ids;
  const bool has_idle_cpus = has_idle_cpus_();
  if (!has_idle_cpus && cost_ratio_ > kMaxCostRatio && cached_bytes_ > next_probe_bytes_) {
    next_probe_bytes_ = cached_bytes_ + cached_bytes_ / 4;
    cost_ratio_ = measure_cost_ratio_(std::ranges::max(eviction_order_, {}, &Entry::size_bytes).id);
  }
  prefers_disk_ = !has_idle_cpus && cost_ratio_ <= kMaxCostRatio;
  if (!prefers_disk_) limit_bytes_ = cached_bytes_;
  while (prefers_disk_ && cached_bytes_ > limit_bytes_) {
    const auto [id, size_bytes, expects_reuse] = eviction_order_.front();
    // As in ski rental, a replica gets memory once its reads have cost as much.
    if (expects_reuse) read_costs_[id] += cost_ratio_;
    if (read_costs_[id] > 1) {
      limit_bytes_ += size_bytes;
      record_use(id, size_bytes, true);
      continue;
    }
    remove_entry(id);
    ids.push_back(id);
  }
  return ids;
}

void CacheLimiter::remove_entry(const ObjectId& id) {
  if (const auto position = positions_.extract(id)) {
    cached_bytes_ -= position.mapped()->size_bytes;
    eviction_order_.erase(position.mapped());
  }
}

}  // namespace handoff::worker
