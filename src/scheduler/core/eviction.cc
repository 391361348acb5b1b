#include "scheduler/core/eviction.h"

#include "scheduler/core/replicas.h"
#include "scheduler/core/retention.h"

namespace handoff {
namespace {

struct Victim {
  EvictionCost cost;
  uint64_t size_bytes;
  Key key;
};

// Whether the replica is the only one of an undelivered result that the collector has not failed to download.
bool is_only_reachable_result(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const auto is_reachable = [&](const WorkerEntry& holder) {
    return holder.health.push_failed_until <= state.now && holder.has_present_replica(job.get_key(object));
  };
  return job.is_pending_result(object) && job.objects[object].is_available && !job.has_stored_copy(object) &&
         is_reachable(worker) && std::ranges::none_of(job.objects[object].holders, [&](WorkerIndex index) {
           return index != worker.index && is_reachable(state.get_worker(index));
         });
}

// Returns the cheapest first, and of those the largest, which spares the small outputs that protect the most work.
std::vector<Victim> list_victims(State& state, const WorkerEntry& worker, EvictionCost max_cost,
                                 std::span<const Key> kept_keys) {
  std::vector<Victim> victims;
  state.metrics.lookup_count += worker.replicas.size() / 8;
  for (const auto& [key, replica] : worker.replicas) {
    if (replica.is_only_copy || std::ranges::binary_search(kept_keys, key)) continue;
    const Download* download = worker.find_download(key);
    if (download != nullptr && download->source != kNone) continue;
    const std::optional<EvictionCost> cost = get_eviction_cost(state, state.get_job(key), get_index(key), worker);
    if (cost && *cost <= max_cost) victims.push_back({*cost, replica.size_bytes, key});
  }
  std::ranges::sort(victims, {},
                    [](const Victim& victim) { return std::tuple(victim.cost, ~victim.size_bytes, victim.key); });
  return victims;
}

}  // namespace

std::optional<EvictionCost> get_eviction_cost(const State& state, const Job& job, ObjectIndex object,
                                              const WorkerEntry& worker) {
  if (!can_drop_replica(state, job, object, worker) || is_only_reachable_result(state, job, object, worker))
    return std::nullopt;
  if (job.objects[object].reference_count > 0 || !worker.has_present_replica(job.get_key(object)) ||
      collect_safe_copies(state, job, object, worker.index).get_protection().has_copy())
    return EvictionCost::kNone;
  if (is_pinned_for_rollback(job, object)) return EvictionCost::kRollbackInput;
  return is_retained(job, object) ? EvictionCost::kKeptLastCopy : EvictionCost::kNone;
}

void evict_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  delete_replica(state, job, object, worker, DeleteReason::kEvicted);
  ++state.metrics.eviction_count;
}

bool make_space(State& state, WorkerEntry& worker, uint64_t bytes, EvictionCost max_cost,
                std::span<const Key> kept_keys) {
  if (worker.used_bytes + bytes <= worker.capacity_bytes) return true;
  const uint64_t missing_bytes = worker.used_bytes + bytes - worker.capacity_bytes;
  const std::vector<Victim> victims = list_victims(state, worker, max_cost, kept_keys);
  uint64_t freed_bytes = 0;
  size_t victim_count = 0;
  while (victim_count < victims.size() && freed_bytes < missing_bytes)
    freed_bytes += victims[victim_count++].size_bytes;
  if (freed_bytes < missing_bytes) return false;
  for (const Victim& victim : victims | std::views::take(victim_count) | std::views::reverse) {
    // A large victim may make a cheaper one unnecessary.
    if (freed_bytes - victim.size_bytes >= missing_bytes) {
      freed_bytes -= victim.size_bytes;
    } else {
      evict_replica(state, state.get_job(victim.key), get_index(victim.key), worker);
    }
  }
  return true;
}

int64_t count_obtainable_bytes(State& state, const WorkerEntry& worker, EvictionCost max_cost,
                               std::span<const Key> kept_keys) {
  uint64_t used_bytes = worker.used_bytes;
  for (const Victim& victim : list_victims(state, worker, max_cost, kept_keys)) used_bytes -= victim.size_bytes;
  return static_cast<int64_t>(std::min<uint64_t>(worker.capacity_bytes, INT64_MAX)) - static_cast<int64_t>(used_bytes);
}

}  // namespace handoff
