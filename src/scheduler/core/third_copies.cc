#include "scheduler/core/third_copies.h"

#include <absl/container/flat_hash_set.h>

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
    if (job.needs_two_copies(object) && count_safe_copies(state, job, object, worker.index) == 2 &&
        get_eviction_cost(state, job, object, worker) == EvictionCost::kSpareCopy)
      copies.emplace_back(replica.size_bytes, key);
  }
  std::ranges::sort(copies, std::greater());
  for (uint64_t bytes = 0; !copies.empty() && (bytes += copies.back().first) <= worker.capacity_bytes / 64;)
    copies.pop_back();
  return copies;
}

// Whether the loss of one machine could cause a rerun that reads the unreferenced `object`.
bool protects_output_on_one_machine(const State& state, const Job& job, ObjectIndex object) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<ObjectIndex> stack = {object}; !stack.empty();) {
    const ObjectIndex next = stack.back();
    stack.pop_back();
    for (const TaskIndex consumer : job.graph->get_consumers(next)) {
      if (!job.can_rerun(consumer) || !visited_tasks.insert(consumer).second) continue;
      for (const ObjectIndex output : job.get_outputs(consumer)) {
        if (spans_two_machines(state, job, output)) continue;
        if (job.objects[output].reference_count > 0 || is_kept_for_takeover(job, output)) return true;
        stack.push_back(output);
      }
    }
  }
  return false;
}

bool is_released_input(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  return job.mirrors_outputs() && job.objects[object].reference_count == 0 && !job.can_recompute(object) &&
         worker.has_present_replica(job.get_key(object)) && !is_kept_for_takeover(job, object) &&
         !needs_durable_copies(state, job, object) && can_drop_replica(state, job, object, worker);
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

bool evict_released_inputs(State& state, WorkerEntry& worker, uint64_t size_bytes) {
  ThirdCopies& cache = worker.third_copies;
  if (!worker.can_serve() || state.now < cache.next_release_scan_at || state.stall.is_making_space) return false;
  cache.next_release_scan_at = state.now + state.options.lease_us / 4;
  const uint64_t margin_bytes = worker.capacity_bytes / 8;
  const uint64_t min_free_bytes = size_bytes + std::max(worker.get_free_bytes(), margin_bytes);
  std::vector<Key> keys = worker.list_replicas();
  state.metrics.lookup_count += keys.size() / 8;
  worker.sort_largest_first(keys);
  std::vector<Key> victims;
  uint64_t used_bytes = worker.used_bytes;
  uint64_t protective_bytes = 0;  // They become evictable with further third copies, so they count towards the margin.
  for (const Key key : keys) {
    // A second margin takes the copies that follow before the next scan.
    if (used_bytes + min_free_bytes + margin_bytes <= worker.capacity_bytes) break;
    if (!is_released_input(state, state.get_job(key), get_index(key), worker)) continue;
    if (protects_output_on_one_machine(state, state.get_job(key), get_index(key))) {
      protective_bytes += worker.replicas.at(key).size_bytes;
    } else {
      victims.push_back(key);
      used_bytes -= worker.replicas.at(key).size_bytes;
    }
  }
  if (used_bytes + size_bytes > worker.capacity_bytes ||
      used_bytes + min_free_bytes > worker.capacity_bytes + protective_bytes)
    return false;
  const uint64_t released_bytes = worker.used_bytes - used_bytes;
  // A higher cost would delay the copies for which the space is meant.
  for (const Key key : victims) evict_replica(state, state.get_job(key), get_index(key), worker, EvictionCost::kNone);
  if (!victims.empty()) cache.released_bytes = released_bytes;
  return true;
}

}  // namespace handoff
