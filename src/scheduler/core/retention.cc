#include "scheduler/core/retention.h"

#include <absl/container/flat_hash_set.h>

#include "scheduler/core/replicas.h"

namespace handoff {
namespace {

uint32_t get_required_copy_count(const Job& job, ObjectIndex object) { return job.needs_two_copies(object) ? 2 : 1; }

// Whether `object` is the output of a stale task. Nobody may read it, and the task's rerun writes a new one.
bool is_replaced_by_rerun(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  return job.get_row(producer).is_stale && job.can_rerun(producer);
}

// Counts the durable replicas on the holders that satisfy `is_counted`, up to two. Two holders with one address count
// once, because one has replaced the other, which is not yet declared lost.
uint32_t count_durable_copies(const State& state, const Job& job, ObjectIndex object, const auto& is_counted) {
  const WorkerEntry* first_holder = nullptr;
  for (const WorkerIndex index : job.objects[object].holders) {
    const WorkerEntry& holder = state.get_worker(index);
    if (!is_counted(holder) || holder.get_replica_state(job.get_key(object)) != ReplicaState::kDurable) continue;
    if (first_holder != nullptr && first_holder->data_address != holder.data_address) return 2;
    first_holder = &holder;
  }
  return first_holder == nullptr ? 0 : 1;
}

// Counts only the safe holders other than `excluded`.
uint32_t count_safe_copies(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded = kNone) {
  return count_durable_copies(state, job, object, [&](const WorkerEntry& holder) {
    return holder.index != excluded && state.is_safe_holder(holder);
  });
}

// Whether every worker that keeps replicas and has a disk of `min_capacity_bytes` already has a durable copy.
bool lacks_second_holder(const State& state, const Job& job, ObjectIndex object, uint64_t min_capacity_bytes) {
  return std::ranges::none_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.keeps_replicas() &&
           (worker.health.exclusion != Exclusion::kFailingDownloads || worker.health.is_awaited_for_copies) &&
           worker.get_replica_state(job.get_key(object)) != ReplicaState::kDurable &&
           (worker.session == SessionState::kAwaited || worker.configured_capacity_bytes >= min_capacity_bytes);
  });
}

// Whether `object` has its durable copies, or as many as the workers with a disk of `min_capacity_bytes` can give it.
bool has_possible_copies(const State& state, const Job& job, ObjectIndex object, uint64_t min_capacity_bytes) {
  const uint32_t safe_count = count_safe_copies(state, job, object);
  return safe_count >= get_required_copy_count(job, object) ||
         (safe_count == 1 && lacks_second_holder(state, job, object, min_capacity_bytes));
}

// A later step of a rollback may need the output of a rerun. Recomputing it could change its producer's other outputs
// again, and so restart the rollback without end.
bool is_retained_for_rollback(State& state, const Job& job, ObjectIndex object) {
  if (job.counts.open_stale_task_count == 0 || job.get_row(job.graph->get_producer(object)).rerun_count == 0)
    return false;
  if (is_pinned_for_rollback(job, object)) return true;
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<ObjectIndex> stack = {object}; !stack.empty();) {
    const ObjectIndex next = stack.back();
    stack.pop_back();
    for (const TaskIndex consumer : job.graph->get_consumers(next)) {
      ++state.metrics.lookup_count;
      if (!job.get_row(consumer).has_committed() || !visited_tasks.insert(consumer).second) continue;
      if (!job.is_current(consumer)) return true;
      std::ranges::copy(job.get_outputs(consumer), std::back_inserter(stack));
    }
  }
  return false;
}

// Whether reruns could restore `object` from the objects that are stored now.
bool can_restore_object(const Job& job, ObjectIndex object) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<ObjectIndex> stack = {object}; !stack.empty();) {
    const ObjectIndex next = stack.back();
    stack.pop_back();
    if (!job.can_recompute(next)) return false;
    if (!visited_tasks.insert(job.graph->get_producer(next)).second) continue;
    std::ranges::copy_if(job.get_inputs(job.graph->get_producer(next)), std::back_inserter(stack),
                         [&](ObjectIndex input) { return job.objects[input].present_count == 0; });
  }
  return true;
}

// Whether the job mirrors its outputs, and the loss of one worker could still cause a rerun that reads the unreferenced
// `object`. A task reruns if something referenced that derives from it lacks its second copy, or if the rerun of an
// ancestor rolls it back.
bool is_retained_for_mirror(const State& state, const Job& job, ObjectIndex object) {
  if (!job.mirrors_outputs()) return false;
  const bool is_restorable = can_restore_object(job, object);
  absl::flat_hash_set<TaskIndex> visited_tasks;
  std::vector<TaskIndex> stack;
  const auto add_task = [&](TaskIndex task) {
    if (job.can_rerun(task) && job.get_row(task).has_committed() && job.get_row(task).state != TaskState::kFailed &&
        visited_tasks.insert(task).second)
      stack.push_back(task);
  };
  std::ranges::for_each(job.graph->get_consumers(object), add_task);
  while (!stack.empty()) {
    const TaskIndex task = stack.back();
    stack.pop_back();
    // A rollback can recompute any other object.
    if (!is_restorable) {
      if (job.get_row(task).is_stale) return true;
      for (const ObjectIndex input : job.get_inputs(task)) add_task(job.graph->get_producer(input));
    }
    for (const ObjectIndex output : job.get_outputs(task)) {
      // An output that is too large for a second disk is protected only by its inputs.
      if (has_possible_copies(state, job, output, /*min_capacity_bytes=*/0)) continue;
      if (job.objects[output].reference_count > 0) return true;
      std::ranges::for_each(job.graph->get_consumers(output), add_task);
    }
  }
  return false;
}

// Whether an unreferenced object must keep its durable copies for a rerun.
bool is_required_for_rerun(const State& state, const Job& job, ObjectIndex object) {
  return job.mirrors_outputs() ? is_retained_for_mirror(state, job, object) : job.has_required_hold(object);
}

bool has_copy_on_machine(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  return worker.machine_id != 0 && std::ranges::any_of(job.objects[object].holders, [&](WorkerIndex index) {
           const WorkerEntry& holder = state.get_worker(index);
           return holder.machine_id == worker.machine_id && holder.keeps_replicas() &&
                  holder.get_replica_state(job.get_key(object)) == ReplicaState::kDurable;
         });
}

// Whether a durable copy on `worker` would share its machine with another, although the cluster has a second machine.
bool shares_machine_needlessly(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  return has_copy_on_machine(state, job, object, worker) &&
         std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
           const WorkerEntry& other = state.get_worker(index);
           return other.machine_id != worker.machine_id && state.is_usable(other) &&
                  other.get_free_bytes() >= job.get_size(object);
         });
}

// A collector that was sent to an evicted replica may be waiting for the rest of its successor, which a policy need
// never resume.
void delete_abandoned_downloads(State& state, Job& job, ObjectIndex result) {
  const Key key = job.get_key(result);
  const auto& holders = job.objects[result].holders;
  for (size_t index = holders.size(); index-- > 0;) {
    WorkerEntry& worker = state.get_worker(holders[index]);
    const Download* download = worker.find_download(key);
    if (download == nullptr || download->source != kNone) continue;
    if (state.now < download->changed_at + 3 * state.options.lease_us) {
      state.worklists.copy_retries.insert(key);
    } else {
      delete_replica(state, job, result, worker, DeleteReason::kIncomplete);
    }
  }
}

}  // namespace

bool is_pinned_for_rollback(const Job& job, ObjectIndex object) {
  // A job that would otherwise fail for space risks further rollbacks, but not endless ones.
  const uint8_t max_rollback_count = job.is_short_of_space ? 32 : 1;
  return job.counts.open_stale_task_count > 0 &&
         job.tasks[job.graph->get_producer(object)].rollback_count > max_rollback_count;
}

bool is_kept_for_takeover(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.get_row(producer);
  // An upload is verified against a known checksum, so its first copy is valid before the commit.
  const bool is_valid = row.has_committed() || job.is_upload(producer);
  if (job.graph->get_hold_on_failure_ms() == 0 || !is_valid || row.is_stale || row.is_partial) return false;
  const auto may_run_again = [&](TaskIndex consumer) {
    return job.get_row(consumer).is_unsuccessful() ||
           (!job.can_recompute(object) && job.can_rerun(consumer) &&
            job.components[job.tasks[consumer].component].unsuccessful_count > 0);
  };
  return job.get_object_row(object).delivery == Delivery::kAbandoned ||
         std::ranges::any_of(job.graph->get_consumers(object), may_run_again);
}

bool can_drop_replica(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const Key key = job.get_key(object);
  const Replica& replica = worker.replicas.at(key);
  const Object& entry = job.objects[object];
  if (replica.upload_count > 0 || worker.input_user_counts.contains(key) || state.is_in_grace_period()) return false;
  if (!replica.is_present() || is_replaced_by_rerun(job, object)) return true;
  if (entry.reference_count == 0) {
    if (state.may_have_unprocessed_loss()) return false;
    if (!is_pinned_for_rollback(job, object) && !is_required_for_rerun(state, job, object)) return true;
  }
  const uint32_t safe_count = count_safe_copies(state, job, object, worker.index);
  if (safe_count >= get_required_copy_count(job, object)) return true;
  return safe_count == 1 && worker.record.is_draining() &&
         lacks_second_holder(state, job, object, job.get_size(object));
}

bool needs_durable_copies(const State& state, const Job& job, ObjectIndex object) {
  if (is_replaced_by_rerun(job, object)) return false;
  const Object& entry = job.objects[object];
  return entry.reference_count > 0 || (entry.is_needed() && !job.can_recompute(object) &&
                                       (!job.mirrors_outputs() || is_retained_for_mirror(state, job, object)));
}

bool has_required_copies(const State& state, const Job& job, ObjectIndex object) {
  return has_possible_copies(state, job, object, job.get_size(object));
}

bool has_responsive_holder(const State& state, const Job& job, ObjectIndex object) {
  return std::ranges::any_of(job.objects[object].holders, [&](WorkerIndex index) {
    const WorkerEntry& holder = state.get_worker(index);
    return state.is_responsive(holder) && holder.has_present_replica(job.get_key(object));
  });
}

void collect_garbage(State& state, Job& job, ObjectIndex object) {
  constexpr size_t kHeldCopyCount = 2;
  const Object& entry = job.objects[object];
  if (entry.reference_count > 0) return;
  const bool is_retained = is_retained_for_rollback(state, job, object) || is_retained_for_mirror(state, job, object);
  const bool is_kept = is_kept_for_takeover(job, object);
  if (entry.hold_count == 0 && !is_retained) {
    if (!is_kept) return delete_all_replicas(state, job, object, DeleteReason::kUnneeded);
    delete_incomplete_replicas(state, job, object);
  }
  if (entry.holders.size() == 1)
    state.get_worker(entry.holders[0]).replicas.at(job.get_key(object)).is_only_copy = false;
  if (is_retained) {
    state.worklists.retained_objects.insert(job.get_key(object));
    return;
  }
  if (is_kept) return;
  for (size_t index = entry.holders.size(); index-- > 0 && entry.present_count > kHeldCopyCount;) {
    WorkerEntry& worker = state.get_worker(entry.holders[index]);
    if (count_safe_copies(state, job, object, worker.index) > 0 && can_drop_replica(state, job, object, worker)) {
      delete_replica(state, job, object, worker, DeleteReason::kEvicted);
    }
  }
}

void review_retained_objects(State& state) {
  absl::erase_if(state.worklists.retained_objects, [&](Key key) {
    const Job* job = state.find_live_job(get_job_id(key));
    if (job != nullptr &&
        (is_retained_for_rollback(state, *job, get_index(key)) || is_retained_for_mirror(state, *job, get_index(key))))
      return false;
    state.worklists.released_objects.push_back(key);
    return true;
  });
}

bool make_space(State& state, WorkerEntry& worker, uint64_t bytes, std::span<const Key> kept_keys) {
  if (worker.used_bytes + bytes <= worker.capacity_bytes) return true;
  std::vector<Key> keys;
  uint64_t droppable_bytes = 0;
  state.metrics.lookup_count += worker.replicas.size() / 8;
  for (const auto& [key, replica] : worker.replicas) {
    if (replica.is_only_copy || std::ranges::binary_search(kept_keys, key)) continue;
    const Download* download = worker.find_download(key);
    if (download != nullptr && download->source != kNone) continue;
    if (!can_drop_replica(state, state.get_job(key), get_index(key), worker)) continue;
    keys.push_back(key);
    droppable_bytes += replica.size_bytes;
  }
  if (worker.used_bytes - droppable_bytes + bytes > worker.capacity_bytes) return false;
  worker.sort_largest_first(keys);
  for (const Key key : keys) {
    if (worker.used_bytes + bytes <= worker.capacity_bytes) break;
    delete_replica(state, state.get_job(key), get_index(key), worker, DeleteReason::kEvicted);
    ++state.metrics.eviction_count;
  }
  return true;
}

bool can_download(const State& state, Key key, const WorkerEntry& worker, const WorkerEntry& source) {
  if (!state.is_source(source) || source.is_silent) return false;
  // After a failure, another source is tried at once and the same one after a pause.
  if (const auto failure = worker.health.failed_sources.find(source.index);
      failure != worker.health.failed_sources.end() &&
      state.now < failure->second.last_at + state.options.lease_us / 20) {
    return false;
  }
  // A relay's bytes are not verified yet, so two relays could pass a corrupt block back and forth.
  if (const Download* own = worker.find_download(key);
      own != nullptr && own->was_corrupt && !source.has_present_replica(key)) {
    return false;
  }
  for (WorkerIndex relay = source.index; relay != kNone && relay != kClientSource && relay != worker.index;) {
    const WorkerEntry& holder = state.get_worker(relay);
    // A replacement that has taken over the holder's address would wait for its own partial replica.
    if (holder.data_address == worker.data_address) return false;
    const Download* download = holder.find_download(key);
    if (download == nullptr) return holder.replicas.contains(key);
    relay = download->source;
  }
  return false;
}

WorkerEntry* choose_source(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const auto get_order = [&](const WorkerEntry& holder) {
    return std::pair(worker.health.failed_sources.contains(holder.index), holder.outgoing.active_bytes);
  };
  WorkerEntry* best = nullptr;
  for (const WorkerIndex index : job.objects[object].holders) {
    WorkerEntry& holder = state.get_worker(index);
    if ((best == nullptr || get_order(holder) < get_order(*best)) && holder.has_present_replica(job.get_key(object)) &&
        can_download(state, job.get_key(object), worker, holder)) {
      best = &holder;
    }
  }
  return best;
}

bool has_free_copy_target(const State& state, const Job& job, ObjectIndex object) {
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    const ReplicaState replica_state = worker.get_replica_state(job.get_key(object));
    return state.is_usable(worker) && replica_state != ReplicaState::kDurable &&
           (replica_state != ReplicaState::kAbsent || worker.get_free_bytes() >= job.get_size(object));
  });
}

WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object) {
  constexpr size_t kSampleCount = 8;
  const Key key = job.get_key(object);
  const uint64_t size_bytes = job.get_size(object);
  const WorkerIndex suggested = state.suggest_copy_target(key);
  using Order = std::tuple<bool, bool, TimeUs, bool, uint64_t>;
  std::vector<std::pair<Order, WorkerIndex>> candidates;
  size_t ideal_count = 0;
  const auto add_candidate = [&](const WorkerEntry& worker) {
    if (!state.is_usable(worker) || worker.replicas.contains(key) || worker.capacity_bytes < size_bytes) return;
    const bool shares_machine = has_copy_on_machine(state, job, object, worker);
    const bool is_full = worker.get_free_bytes() < size_bytes;
    const TimeUs avoided_until = std::max(worker.health.push_failed_until, state.now);
    ideal_count += !is_full && avoided_until == state.now && !shares_machine ? 1 : 0;
    candidates.emplace_back(Order(is_full, shares_machine, avoided_until, worker.index != suggested,
                                  ~(worker.get_free_bytes() / (1 + worker.incoming.transfer_count))),
                            worker.index);
  };
  if (suggested < state.workers.size()) add_candidate(state.get_worker(suggested));
  const size_t worker_count = state.live_workers.size();
  const size_t start = mix_bits(++state.target_choice_count) >> 1;
  for (size_t step = 0; step < worker_count && ideal_count < kSampleCount; ++step, ++state.metrics.lookup_count) {
    add_candidate(state.get_worker(state.live_workers[(start + step) % worker_count]));
  }
  std::ranges::sort(candidates);
  for (const auto& [order, index] : candidates | std::views::take(4 * kSampleCount)) {
    if (make_space(state, state.get_worker(index), size_bytes)) return &state.get_worker(index);
  }
  return nullptr;
}

bool add_durable_copy(State& state, Job& job, ObjectIndex object, WorkerIndex excluded) {
  const Key key = job.get_key(object);
  WorkerEntry* target = nullptr;
  WorkerEntry* neighbour = nullptr;  // It has a cache copy, on a machine that has a durable one.
  for (const WorkerIndex index : job.objects[object].holders) {
    WorkerEntry& holder = state.get_worker(index);
    const ReplicaState replica_state = holder.get_replica_state(key);
    if (index == excluded || replica_state == ReplicaState::kDurable || !state.is_safe_holder(holder)) continue;
    if (replica_state == ReplicaState::kSyncing) return true;
    if (shares_machine_needlessly(state, job, object, holder)) {
      if (replica_state == ReplicaState::kCache) neighbour = &holder;
    } else if (replica_state == ReplicaState::kCache) {
      promote_replica(state, job, object, holder);
      return true;
    } else if (target == nullptr || holder.downloads.at(key).source != kNone) {
      target = &holder;
    }
  }
  if (target != nullptr && target->downloads.at(key).source != kNone) return true;
  if (target == nullptr) target = choose_copy_target(state, job, object);
  if (target == nullptr && neighbour != nullptr) promote_replica(state, job, object, *neighbour);
  if (target == nullptr) return neighbour != nullptr;
  WorkerEntry* source = choose_source(state, job, object, *target);
  if (source == nullptr) return false;
  if (source->is_window_open(source->outgoing)) {
    start_download(state, job, object, *target, source->index, true);
  } else {
    source->waiting_copies.push_back(key);
  }
  return true;
}

void queue_replication(State& state, const Job& job) {
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    if (job.objects[object].is_needed() && job.objects[object].present_count > 0)
      state.worklists.underreplicated_objects.push_back(job.get_key(object));
  }
}

void replicate_object(State& state, Job& job, ObjectIndex object) {
  if (job.is_pending_result(object)) delete_abandoned_downloads(state, job, object);
  const Object& entry = job.objects[object];
  if (entry.present_count == 0) return;
  const bool is_required = needs_durable_copies(state, job, object);
  // An irreplaceable object that is kept for a takeover gets copies too, but not after an eviction: the copy would
  // take the freed space and be evicted again.
  if (!is_required && (job.can_recompute(object) || entry.is_evicted || !is_kept_for_takeover(job, object))) return;
  // An object that cannot be recomputed does not wait for a holder that has stopped responding.
  const auto is_counted = [&](const WorkerEntry& holder) {
    return holder.keeps_replicas() && (job.can_recompute(object) ? !holder.is_silent : state.is_responsive(holder));
  };
  if (count_durable_copies(state, job, object, is_counted) >= get_required_copy_count(job, object)) return;
  // The holder of a durable copy may still report it.
  const bool must_wait = state.is_in_grace_period() &&
                         (job.can_recompute(object) || state.now < state.started_at + state.options.lease_us / 3);
  if (must_wait || !(is_required || has_free_copy_target(state, job, object)) || !add_durable_copy(state, job, object))
    state.worklists.copy_retries.insert(job.get_key(object));
}

}  // namespace handoff
