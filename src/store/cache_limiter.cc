#include "store/cache_limiter.h"

namespace handoff::worker {

void CacheLimiter::record_use(const ObjectId& id, uint64_t size_bytes, bool expects_reuse) {
  Replica& replica = replicas_[id];
  if (replica.pin_count > 0 || replica.eviction_count >= kMaxEvictionCount) return;
  unlist_replica(replica);
  replica.position = eviction_order_.insert(expects_reuse ? eviction_order_.end() : eviction_order_.begin(), id);
  replica.size_bytes = size_bytes;
  replica.expects_reuse = expects_reuse;
  listed_bytes_ += size_bytes;
}

void CacheLimiter::pin_replica(const ObjectId& id) {
  Replica& replica = replicas_[id];
  unlist_replica(replica);
  ++replica.pin_count;
}

void CacheLimiter::unpin_replica(const ObjectId& id) {
  if (Replica& replica = replicas_[id]; replica.pin_count > 0) --replica.pin_count;
}

void CacheLimiter::forget_replica(const ObjectId& id) {
  if (auto node = replicas_.extract(id)) unlist_replica(node.mapped());
}

std::vector<ObjectId> CacheLimiter::take_evictions() {
  std::vector<ObjectId> ids;
  while (listed_bytes_ > limit_bytes_ && eviction_order_.size() > min_count_) {
    Replica& replica = replicas_.at(ids.emplace_back(eviction_order_.front()));
    replica.eviction_count += replica.expects_reuse ? 1 : 0;
    unlist_replica(replica);
  }
  return ids;
}

void CacheLimiter::unlist_replica(Replica& replica) {
  if (!replica.position) return;
  eviction_order_.erase(*std::exchange(replica.position, std::nullopt));
  listed_bytes_ -= replica.size_bytes;
}

}  // namespace handoff::worker
