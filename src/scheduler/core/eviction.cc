#include "scheduler/core/eviction.h"

#include "scheduler/core/replicas.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/third_copies.h"

namespace handoff {
namespace {

struct Victim {
  EvictionCost cost;
  uint64_t size_bytes;
  Key key;
};

// Requires that can_drop_replica holds.
EvictionCost get_optional_copy_cost(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  if (!worker.has_present_replica(job.get_key(object)) || !is_retained(job, object)) return EvictionCost::kNone;
  if (needs_second_machine(job, object) && spans_two_machines(state, job, object) &&
      !spans_two_machines(state, job, object, worker.index)) {
    return job.objects[object].reference_count > 0 && !is_irreplaceable(job, object)
               ? EvictionCost::kReplaceableSpareCopy
               : EvictionCost::kSpareCopy;
  }
  if (job.objects[object].reference_count > 0) return EvictionCost::kNone;
  const bool is_replaceable = !is_irreplaceable(job, object);
  const uint32_t safe_count = count_safe_copies(state, job, object, worker.index);
  if (safe_count >= (is_replaceable ? 1 : 2)) return EvictionCost::kNone;
  if (safe_count == 1 || !is_kept_for_takeover(job, object)) return EvictionCost::kSpareCopy;
  return is_replaceable ? EvictionCost::kKeptLastCopy : EvictionCost::kKeptIrreplaceableLastCopy;
}

std::optional<EvictionCost> get_required_copy_cost(const State& state, const Job& job, ObjectIndex object,
                                                   const WorkerEntry& worker) {
  if (!can_release_copy(state, job, object) || is_replica_in_use(state, job, object, worker)) return std::nullopt;
  if (count_safe_copies(state, job, object, worker.index) > 0) {
    if (job.can_recompute(object)) return EvictionCost::kMirrorCopy;
    return job.is_never_output(object) ? EvictionCost::kNeverOutputCopy : EvictionCost::kFileCopy;
  }
  if (job.objects[object].reference_count > 0 || state.may_have_unprocessed_loss() ||
      is_pinned_for_rollback(job, object) || is_reserved_for_rollback(state, job, object) ||
      (!job.space_wait.risks_rollback_inputs && may_be_rollback_input(job, object))) {
    return std::nullopt;
  }
  return EvictionCost::kRerunInput;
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
  return can_drop_replica(state, job, object, worker) ? get_optional_copy_cost(state, job, object, worker)
                                                      : get_required_copy_cost(state, job, object, worker);
}

void evict_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, EvictionCost cost) {
  delete_replica(state, job, object, worker,
                 cost == EvictionCost::kRerunInput ? DeleteReason::kReleased : DeleteReason::kEvicted);
  ++state.metrics.eviction_count;
  if (cost == EvictionCost::kNone) return;
  state.stall.released_objects.insert(job.get_key(object));
  job.next_restore_at = state.now + state.options.lease_us / 2;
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
      evict_replica(state, state.get_job(victim.key), get_index(victim.key), worker, victim.cost);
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
