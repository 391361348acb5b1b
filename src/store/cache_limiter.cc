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
  positions_.emplace(id, eviction_order_.emplace(position, id, size_bytes));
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
  remove_entry(id);
  pin_counts_.erase(id);
  read_costs_.erase(id);
  if (cached_bytes_ > 0 || !pin_counts_.empty()) return;
  // The host takes the free pages back, so the next job starts as the first one did.
  limit_bytes_ = initial_limit_bytes_;
  cost_ratio_.reset();
}

std::vector<ObjectId> CacheLimiter::take_evictions() {
  std::vector<ObjectId> ids;
  while (cached_bytes_ > limit_bytes_) {
    const auto [id, size_bytes] = eviction_order_.front();
    const double cost_ratio =
        cost_ratio_ ? *cost_ratio_ : measure_cost_ratio_(std::ranges::max(eviction_order_, {}, &Entry::second).first);
    if (cost_ratio > kMaxCostRatio) {
      limit_bytes_ = cached_bytes_ + cached_bytes_ / 4;
      break;
    }
    cost_ratio_ = cost_ratio;
    // As in ski rental, a replica gets memory once its reads have cost as much.
    const double read_cost = read_costs_[id] += cost_ratio;
    if (read_cost > 1) {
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
    cached_bytes_ -= position.mapped()->second;
    eviction_order_.erase(position.mapped());
  }
}

}  // namespace handoff::worker
