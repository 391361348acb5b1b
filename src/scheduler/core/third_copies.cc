#include "scheduler/core/third_copies.h"

#include "scheduler/core/eviction.h"
#include "scheduler/core/retention.h"

namespace handoff {
namespace {

// Returns the evictable third copies with their sizes, the largest first. It omits the smallest ones, which together
// take too little space to matter to a task.
std::vector<std::pair<uint64_t, Key>> list_third_copies(State& state, const WorkerEntry& worker) {
  std::vector<std::pair<uint64_t, Key>> copies;
  state.metrics.lookup_count += worker.replicas.size() / 8;
  for (const auto& [key, replica] : worker.replicas) {
    if (replica.is_only_copy || replica.state != ReplicaState::kDurable) continue;
    const Job& job = state.get_job(key);
    const ObjectIndex object = get_index(key);
    if (!job.needs_two_copies(object) || count_safe_copies(state, job, object, worker.index) != 2) continue;
    const std::optional<EvictionCost> cost = get_eviction_cost(state, job, object, worker);
    if (cost == EvictionCost::kReplaceableSpareCopy || cost == EvictionCost::kSpareCopy)
      copies.emplace_back(replica.size_bytes, key);
  }
  std::ranges::sort(copies, std::greater());
  for (uint64_t bytes = 0; !copies.empty() && (bytes += copies.back().first) <= worker.capacity_bytes / 64;)
    copies.pop_back();
  return copies;
}

}  // namespace

bool evict_third_copies(State& state, WorkerEntry& worker, uint64_t min_free_bytes, uint64_t max_free_bytes,
                        std::optional<Key> task) {
  ThirdCopies& cache = worker.third_copies;
  const auto is_sufficient = [&](uint64_t bytes) {
    return bytes > 0 && worker.get_free_bytes() + bytes >= min_free_bytes;
  };
  if (!worker.can_serve() || worker.get_free_bytes() >= max_free_bytes) return false;
  if (state.now < cache.next_scan_at && !is_sufficient(cache.evictable_bytes)) return false;
  std::vector<std::pair<uint64_t, Key>> copies = list_third_copies(state, worker);
  std::erase_if(copies, [&](const auto& copy) {
    return task && get_job_id(*task) == get_job_id(copy.second) &&
           std::ranges::count(state.get_job(*task).get_inputs(get_index(*task)), get_index(copy.second)) > 0;
  });
  cache.next_scan_at = state.now + state.options.lease_us / 2;
  cache.evictable_bytes = 0;
  for (const auto& [size_bytes, key] : copies) cache.evictable_bytes += size_bytes;
  if (!is_sufficient(cache.evictable_bytes)) return false;
  for (const auto& [size_bytes, key] : copies) {
    if (worker.get_free_bytes() >= max_free_bytes) break;
    evict_replica(state, state.get_job(key), get_index(key), worker, EvictionCost::kSpareCopy);
  }
  return true;
}

}  // namespace handoff
