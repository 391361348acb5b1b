#include "scheduler/disk.h"

#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/queues.h"
#include "scheduler/replication.h"

namespace handoff {
namespace {

// Spare replicas in the order of eviction.
enum class Spare : uint8_t { kUnplanned, kPlannedHere, kSecondCopy, kHeld, kNo };

Spare classify_replica(const State& state, const WorkerEntry& worker, Key key, const Replica& replica) {
  if (replica.upload_count > 0 || worker.input_users.contains(key)) return Spare::kNo;
  const Job& job = state.get_job(key);
  const ObjectIndex object = get_index(key);
  const Object& entry = job.objects[object];
  // A loss that is not processed yet may reopen the object's consumers.
  if (entry.reference_count == 0 && state.may_have_unprocessed_loss()) return Spare::kNo;
  if (!job.is_pinned_for_rollback(object)) {
    if (!entry.is_needed()) return Spare::kUnplanned;
    if (entry.reference_count == 0 && job.can_remake(object)) return Spare::kHeld;
  }
  const uint32_t min_count = get_min_copy_count(job, object);
  if (entry.holders.size() <= min_count) return Spare::kNo;
  uint32_t other_count = 0;
  for (const WorkerIndex index : entry.holders) {
    const WorkerEntry& other = state.get_worker(index);
    if (&other != &worker && state.is_safe_holder(other) && other.has_present_replica(key) && ++other_count == 2) break;
  }
  if (other_count < min_count) return Spare::kNo;
  if (job.is_hot(object) || (entry.needs_second_copy && other_count < 2)) return Spare::kSecondCopy;
  const bool is_planned_here = std::ranges::any_of(job.graph->get_consumers(object), [&](TaskIndex consumer) {
    return job.ledger.tasks[consumer].state == TaskState::kPending && get_planned_worker(job, consumer) == worker.index;
  });
  return is_planned_here ? Spare::kPlannedHere : Spare::kUnplanned;
}

// An attempt whose reservation was guessed will write about as much as the first one of its class to commit.
// Returns the bytes by which that exceeds its reservation, or nothing while the class has no estimate.
std::optional<uint64_t> estimate_overrun_bytes(const State& state, const WorkerEntry& worker, Key attempt_key) {
  const Job& job = state.get_job(attempt_key);
  const std::optional<uint64_t> estimate = estimate_disk_bytes(job, get_index(attempt_key));
  if (!estimate) return std::nullopt;
  const uint64_t needed_bytes = *estimate + get_sandbox_input_bytes(job, get_index(attempt_key));
  return needed_bytes - std::min(needed_bytes, worker.attempts.at(attempt_key).reserved_bytes);
}

// Otherwise the space for an overrun would go to a further attempt, which the worker would then have to kill.
void raise_guessed_reservations(const State& state, WorkerEntry& worker) {
  std::erase_if(worker.unestimated_attempts, [&](Key key) {
    const std::optional<uint64_t> overrun_bytes = estimate_overrun_bytes(state, worker, key);
    if (!overrun_bytes) return false;
    worker.attempts.at(key).reserved_bytes += *overrun_bytes;
    worker.used_bytes += *overrun_bytes;
    return true;
  });
}

}  // namespace

uint64_t estimate_used_bytes(const State& state, const WorkerEntry& worker) {
  uint64_t bytes = worker.used_bytes;
  for (const Key key : worker.unestimated_attempts) bytes += estimate_overrun_bytes(state, worker, key).value_or(0);
  return bytes;
}

uint64_t get_sandbox_input_bytes(const Job& job, TaskIndex task) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (job.tasks[task].needs_input_copies || job.ledger.objects[input].is_directory) bytes += job.get_size(input);
  }
  return bytes;
}

uint64_t get_input_disk_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return count_absent_input_bytes(job, task, worker) + get_sandbox_input_bytes(job, task);
}

uint64_t get_output_disk_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  const uint64_t min_bytes = 2 * job.tasks[task].min_disk_bytes;
  if (const std::optional<uint64_t> estimate = estimate_disk_bytes(job, task)) return std::max(*estimate, min_bytes);
  // Without a sample, the tasks that can run at once share half of the disk, or less if little is free.
  const uint64_t free_bytes = std::max(worker.get_free_bytes(), worker.capacity_bytes / 4);
  return std::max(free_bytes / 2 / worker.cpus * job.graph->get_settings(task).cpus, min_bytes);
}

void assign_with_reservation(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t output_bytes) {
  assign_task(state, job, task, worker, output_bytes + get_sandbox_input_bytes(job, task));
}

bool try_assign_task(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  raise_guessed_reservations(state, worker);
  const uint64_t output_bytes = get_output_disk_bytes(job, task, worker);
  const uint64_t needed_bytes = get_input_disk_bytes(job, task, worker) + output_bytes;
  uint64_t limit_bytes = worker.capacity_bytes;
  if (job.tasks[task].lane != Lane::kRoot) {
    if (estimate_disk_bytes(job, task)) {
      job.estimates.max_consumer_bytes = std::max(job.estimates.max_consumer_bytes, needed_bytes);
    }
  } else if (worker.used_bytes > worker.get_capacity_share(0.1)) {
    limit_bytes -=
        std::clamp(job.estimates.max_consumer_bytes, worker.get_capacity_share(0.08), worker.get_capacity_share(0.15));
  }
  if (worker.used_bytes + needed_bytes > limit_bytes) {
    // Eviction scans the worker's replicas, so a failed one is followed by a pause in proportion to their number.
    constexpr size_t kMaxReplicasWithoutPause = 256;
    constexpr TimeUs kPausePerReplicaUs = 20;
    if (state.now < worker.next_eviction_at) return false;
    if (!ensure_free_space(state, worker, needed_bytes, limit_bytes, list_input_keys(job, task))) {
      if (worker.replicas.size() > kMaxReplicasWithoutPause)
        worker.next_eviction_at = state.now + kPausePerReplicaUs * static_cast<TimeUs>(worker.replicas.size());
      return false;
    }
  }
  assign_with_reservation(state, job, task, worker, output_bytes);
  return true;
}

bool ensure_free_space(State& state, WorkerEntry& worker, uint64_t needed_bytes, uint64_t limit_bytes,
                       std::span<const Key> kept_keys) {
  const auto has_capacity = [&](uint64_t slack_bytes) {
    return worker.used_bytes + needed_bytes + slack_bytes <= limit_bytes;
  };
  if (has_capacity(0)) return true;
  if (state.is_in_grace_period() || needed_bytes > limit_bytes) return false;
  std::vector<std::pair<Spare, Key>> spares;
  uint64_t spare_bytes = 0;
  constexpr size_t kScannedReplicasPerLookup = 32;
  state.metrics.lookup_count += worker.replicas.size() / kScannedReplicasPerLookup;
  for (auto& [key, replica] : worker.replicas) {
    if (replica.is_only_copy) continue;
    ++state.metrics.lookup_count;
    const Object& entry = state.get_job(key).objects[get_index(key)];
    replica.is_only_copy = entry.holders.size() == 1 && entry.reference_count > 0;
    const Spare spare = classify_replica(state, worker, key, replica);
    if (spare == Spare::kNo || std::ranges::binary_search(kept_keys, key)) continue;
    spares.emplace_back(spare, key);
    spare_bytes += replica.size_bytes;
  }
  if (worker.used_bytes - spare_bytes + needed_bytes > limit_bytes) return false;
  std::ranges::sort(spares);
  for (const auto& [spare, key] : spares) {
    // Replicas that nothing here will read go in larger batches, which saves scans.
    if (has_capacity(spare == Spare::kUnplanned ? worker.get_capacity_share(0.03) : 0)) break;
    delete_replica(state, state.get_job(key), get_index(key), worker);
    ++state.metrics.eviction_count;
  }
  return true;
}

std::vector<Key> list_input_keys(const Job& job, TaskIndex task) {
  std::vector<Key> keys;
  for (const ObjectIndex input : job.graph->get_inputs(task)) keys.push_back(make_key(job.get_id(), input));
  std::ranges::sort(keys);
  return keys;
}

}  // namespace handoff
