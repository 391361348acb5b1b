#include "scheduler/directory.h"

#include <absl/container/flat_hash_set.h>

#include "scheduler/attempts.h"
#include "scheduler/tasks.h"
#include "scheduler/transfers.h"

namespace handoff {
namespace {

Replica& insert_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt) {
  const uint64_t size_bytes = job.get_size(object);
  const auto [entry, is_new] = worker.replicas.insert({make_key(job.get_id(), object), {size_bytes, attempt}});
  HANDOFF_CHECK(is_new, "worker={} already has object={}", worker.get_name(), object);
  auto& holders = job.objects[object].holders;
  entry->second.is_only_copy = holders.empty() && job.objects[object].reference_count > 0;
  if (holders.size() == 1) state.get_worker(holders[0]).replicas.at(entry->first).is_only_copy = false;
  holders.push_back(worker.index);
  if (worker.index >= job.replica_counts.size()) job.replica_counts.resize(worker.index + 1);
  ++job.replica_counts[worker.index];
  worker.used_bytes += size_bytes;
  ++state.metrics.location_update_count;
  return entry->second;
}

void mark_present(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, Replica& replica) {
  replica.is_present = true;
  ++job.objects[object].present_count;
  job.bytes_stored += replica.size_bytes;
  if (job.bytes_stored > job.ledger.totals.peak_bytes_stored()) {
    job.ledger.totals.set_peak_bytes_stored(job.bytes_stored);
    job.are_totals_dirty = true;
  }
  count_present_input(state, worker, make_key(job.get_id(), object), true);
  update_availability(state, job, object);
}

void erase_download(State& state, WorkerEntry& worker, Key key) {
  detach_download(state, worker, key);
  worker.transfers.downloads.erase(key);
}

// Whether the worker knows about the replica, which is what its digest covers.
bool is_announced(const WorkerEntry& worker, Key key, const Replica& replica) {
  return replica.is_present || worker.transfers.downloads.at(key).fetch_id != 0;
}

void detach_job_downloads(State& state, JobId id, WorkerEntry& worker) {
  std::vector<Key> keys;
  for (const auto& [key, download] : worker.transfers.downloads) {
    if (get_job_id(key) == id && download.source != kNone) keys.push_back(key);
  }
  std::ranges::sort(keys);
  for (const Key key : keys) detach_download(state, worker, key);
}

// Takes no time per replica. Requires that no download from or to `worker` has a source.
void clear_replicas(WorkerEntry& worker) {
  worker.replicas = decltype(worker.replicas)();
  worker.transfers.downloads.clear();
  worker.digest = worker.used_bytes = 0;
  for (const auto& [key, attempt] : worker.attempts) worker.used_bytes += attempt.reserved_bytes;
}

// Requires that none of the job's downloads has a source.
void erase_job_replicas(State& state, JobId id, WorkerEntry& worker) {
  state.metrics.lookup_count += worker.replicas.size();
  absl::erase_if(worker.replicas, [&](const auto& entry) {
    const auto& [key, replica] = entry;
    if (get_job_id(key) != id) return false;
    if (is_announced(worker, key, replica)) worker.digest -= get_digest_term({id, get_index(key), replica.attempt});
    if (!replica.is_present) worker.transfers.downloads.erase(key);
    worker.used_bytes -= replica.size_bytes;
    return true;
  });
}

}  // namespace

void add_present_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt) {
  worker.digest += get_digest_term({job.get_id(), object, attempt});
  mark_present(state, job, object, worker, insert_replica(state, job, object, worker, attempt));
}

Download& add_incoming_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  insert_replica(state, job, object, worker, job.ledger.objects[object].attempt);
  return worker.transfers.downloads[make_key(job.get_id(), object)];
}

void complete_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  const Key key = make_key(job.get_id(), object);
  erase_download(state, worker, key);
  mark_present(state, job, object, worker, worker.replicas.at(key));
}

void forget_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  const Key key = make_key(job.get_id(), object);
  const auto position = worker.replicas.find(key);
  HANDOFF_CHECK(position != worker.replicas.end(), "worker={} has no object={}", worker.get_name(), object);
  const Replica replica = position->second;
  Object& entry = job.objects[object];
  if (replica.upload_count > 0) reroute_children(state, job, object, worker);
  if (is_announced(worker, key, replica)) worker.digest -= get_digest_term({job.get_id(), object, replica.attempt});
  if (!replica.is_present) erase_download(state, worker, key);
  worker.replicas.erase(position);
  --job.replica_counts[worker.index];
  worker.used_bytes -= replica.size_bytes;
  // Deleting every replica starts at the back, so it takes linear time.
  entry.holders.erase(std::find(entry.holders.rbegin(), entry.holders.rend(), worker.index).base() - 1);
  ++state.metrics.location_update_count;
  if (replica.is_present) {
    --entry.present_count;
    job.bytes_stored -= replica.size_bytes;
    count_present_input(state, worker, key, false);
    update_availability(state, job, object);
  }
  retract_input_users(state, worker, key);
  if (entry.is_needed() || !entry.holders.empty()) {
    (entry.present_count == 0 ? state.worklists.lost_objects : state.worklists.under_replicated).push_back(key);
  }
  state.request_dispatch(worker);
  state.request_transfers(worker);
}

void delete_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  const Key key = make_key(job.get_id(), object);
  const Replica& replica = worker.replicas.at(key);
  if (is_announced(worker, key, replica)) state.outbox.add_delete(worker, {job.get_id(), object, replica.attempt});
  forget_replica(state, job, object, worker);
}

void delete_all_replicas(State& state, Job& job, ObjectIndex object) {
  const auto& holders = job.objects[object].holders;
  while (!holders.empty()) delete_replica(state, job, object, state.get_worker(holders.back()));
}

void delete_incomplete_replicas(State& state, Job& job, ObjectIndex object) {
  const auto& holders = job.objects[object].holders;
  for (size_t index = holders.size(); index-- > 0;) {
    WorkerEntry& worker = state.get_worker(holders[index]);
    if (!worker.has_present_replica(make_key(job.get_id(), object))) delete_replica(state, job, object, worker);
  }
}

void forget_job_replicas(State& state, const Job& job) {
  // A download refers to the replica of its source, so all downloads end first.
  for (WorkerIndex index = 0; index < job.replica_counts.size(); ++index) {
    if (job.replica_counts[index] > 0) detach_job_downloads(state, job.get_id(), state.get_worker(index));
  }
  for (WorkerIndex index = 0; index < job.replica_counts.size(); ++index) {
    if (job.replica_counts[index] == 0) continue;
    WorkerEntry& worker = state.get_worker(index);
    if (job.replica_counts[index] == worker.replicas.size()) {
      clear_replicas(worker);
    } else {
      erase_job_replicas(state, job.get_id(), worker);
    }
  }
  for (const WorkerIndex index : state.live_workers) state.request_dispatch(state.get_worker(index));
}

bool is_retained_for_rollback(State& state, const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  if (job.counts.open_stale_task_count == 0 || job.ledger.tasks[producer].rerun_count == 0) return false;
  if (job.is_pinned_for_rollback(object)) return true;
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<ObjectIndex> stack = {object}; !stack.empty();) {
    const ObjectIndex next = stack.back();
    stack.pop_back();
    for (const TaskIndex consumer : job.graph->get_consumers(next)) {
      ++state.metrics.lookup_count;
      if (!job.ledger.tasks[consumer].has_committed() || !visited_tasks.insert(consumer).second) continue;
      if (!job.is_current(consumer)) return true;
      std::ranges::copy(job.get_outputs(consumer), std::back_inserter(stack));
    }
  }
  return false;
}

void collect_garbage(State& state, Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  if (entry.reference_count > 0) return;
  const bool is_retained = is_retained_for_rollback(state, job, object);
  if (entry.hold_count == 0 && !is_retained) return delete_all_replicas(state, job, object);
  if (entry.holders.size() == 1) {
    state.get_worker(entry.holders[0]).replicas.at(make_key(job.get_id(), object)).is_only_copy = false;
  }
  if (is_retained) {
    job.retained_objects.insert(object);
    return;
  }
  constexpr uint32_t kHeldCopyCount = 2;
  uint32_t safe_count = 0;
  std::vector<WorkerIndex> spare_holders;
  for (const WorkerIndex holder : entry.holders) {
    const WorkerEntry& worker = state.get_worker(holder);
    const bool is_safe = state.is_safe_holder(worker) && worker.has_present_replica(make_key(job.get_id(), object));
    if (is_safe && safe_count < kHeldCopyCount) {
      ++safe_count;
    } else {
      spare_holders.push_back(holder);
    }
  }
  if (safe_count < kHeldCopyCount) return;
  for (const WorkerIndex holder : std::views::reverse(spare_holders)) {
    delete_replica(state, job, object, state.get_worker(holder));
  }
}

uint32_t count_safe_copies(const State& state, const Job& job, ObjectIndex object) {
  return std::ranges::count_if(job.objects[object].holders, [&](WorkerIndex holder) {
    const WorkerEntry& worker = state.get_worker(holder);
    return state.is_safe_holder(worker) && worker.has_present_replica(make_key(job.get_id(), object));
  });
}

bool has_all_inputs(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return std::ranges::all_of(job.graph->get_inputs(task), [&](ObjectIndex input) {
    return worker.has_present_replica(make_key(job.get_id(), input));
  });
}

uint64_t count_absent_input_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t absent_bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (!worker.replicas.contains(make_key(job.get_id(), input))) absent_bytes += job.get_size(input);
  }
  return absent_bytes;
}

}  // namespace handoff
