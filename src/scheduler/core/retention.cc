#include "scheduler/core/retention.h"

#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/eviction.h"
#include "scheduler/core/held_jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/stored_copies.h"

namespace handoff {
namespace {

uint32_t get_required_copy_count(const Job& job, ObjectIndex object) { return job.needs_two_copies(object) ? 2 : 1; }

// Whether `object` is the output of a stale task. Nobody may read it, and the task's rerun writes a new one.
bool is_replaced_by_rerun(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  return job.get_row(producer).is_stale && job.can_rerun(producer);
}

// Whether every worker that keeps replicas and has a disk of `min_capacity_bytes` already has a durable copy,
// and no store can take the output of a task with rerun=never.
bool lacks_second_holder(const State& state, const Job& job, ObjectIndex object, uint64_t min_capacity_bytes) {
  if (job.has_store() && job.is_never_output(object)) return false;
  return std::ranges::none_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.keeps_replicas() && !worker.health.has_failing_disk(state.now) &&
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

// Whether a peer that has never had the space for `object` would have it without the other users of its file system.
// They may stay for good, so each peer is awaited for one absence timeout in all, which starts here.
bool awaits_free_space(State& state, const Job& job, ObjectIndex object) {
  bool is_awaited = false;
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (!worker.keeps_replicas() || worker.configured_capacity_bytes >= job.get_size(object) ||
        worker.max_capacity_bytes < job.get_size(object) || worker.replicas.contains(job.get_key(object)))
      continue;
    if (worker.space_awaited_since == 0) {
      worker.space_awaited_since = state.now;
      add_job_event(state, job, "single_copy", job.graph->get_producer(object),
                    fmt::format("its consumers wait up to {} for {} of free space on worker {}, for a second copy",
                                format_duration(get_absence_timeout(state.options)), format_size(job.get_size(object)),
                                worker.get_name()));
    }
    is_awaited |= state.now - worker.space_awaited_since < get_absence_timeout(state.options);
  }
  return is_awaited;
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
                         [&](ObjectIndex input) { return !job.has_copy(input); });
  }
  return true;
}

// Whether `object` is an output of rerun=never, or may be irreplaceable because such an ancestor is deleted.
bool preserves_never_output(const Job& job, ObjectIndex object) {
  return job.booking.has_never_task &&
         (job.can_recompute(object) ? !can_restore_object(job, object) : job.is_never_output(object));
}

// Whether a takeover may have adopted a task with rerun=never without its outputs because `object` was stored. A rerun
// of the producer of `object` could roll back a consumer of those outputs.
bool is_takeover_precondition(const Job& job, ObjectIndex object) {
  return job.booking.has_never_task && job.journaled.adopted_objects.contains(object) &&
         job.graph->get_settings(job.graph->get_producer(object)).rerun == RerunMode::kConsistent;
}

// Whether the job mirrors its outputs, and the loss of one worker could still cause a rerun that reads the unreferenced
// `object`. A task reruns if something referenced that derives from it lacks its second copy, or if the rerun of an
// ancestor rolls it back.
bool is_retained_for_mirror(const State& state, const Job& job, ObjectIndex object) {
  if (!job.mirrors_outputs()) return false;
  const bool is_restorable = can_restore_object(job, object);
  if ((!is_restorable || is_takeover_precondition(job, object)) && may_be_rollback_input(job, object)) return true;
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

// Whether mirroring keeps an output that can no longer be recomputed for the rollback of an open rerun.
bool is_mirrored_for_rollback(const Job& job, ObjectIndex object) {
  return job.mirrors_outputs() && job.has_copy(object) && may_be_rollback_input(job, object) &&
         is_irreplaceable(job, object);
}

// Whether an unreferenced object must keep its durable copies for a rerun.
bool is_required_for_rerun(const State& state, const Job& job, ObjectIndex object) {
  return job.mirrors_outputs() ? is_retained_for_mirror(state, job, object) : job.has_required_hold(object);
}

}  // namespace

uint32_t count_durable_copies(const State& state, const Job& job, ObjectIndex object,
                              absl::FunctionRef<bool(const WorkerEntry&)> is_counted) {
  const WorkerEntry* first_holder = nullptr;
  for (const WorkerIndex index : job.objects[object].holders) {
    const WorkerEntry& holder = state.get_worker(index);
    if (!is_counted(holder) || holder.get_replica_state(job.get_key(object)) != ReplicaState::kDurable) continue;
    if (first_holder != nullptr && first_holder->data_address != holder.data_address) return 2;
    first_holder = &holder;
  }
  return first_holder == nullptr ? 0 : 1;
}

uint32_t count_safe_copies(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded) {
  if (job.is_stored_durably(object)) return 2;
  return count_durable_copies(state, job, object, [&](const WorkerEntry& holder) {
    return holder.index != excluded && state.is_safe_holder(holder);
  });
}

bool is_pinned_for_rollback(const Job& job, ObjectIndex object) {
  // A job that would otherwise fail for space risks further rollbacks, but not endless ones.
  const uint8_t max_rollback_count = job.is_short_of_space ? 32 : 1;
  return job.counts.open_stale_task_count > 0 &&
         job.tasks[job.graph->get_producer(object)].rollback_count > max_rollback_count;
}

bool is_irreplaceable(const Job& job, ObjectIndex object) {
  return !job.can_recompute(object) || (job.mirrors_outputs() && !can_restore_object(job, object));
}

bool may_be_rollback_input(const Job& job, ObjectIndex object) {
  return std::ranges::any_of(job.graph->get_consumers(object), [&](TaskIndex consumer) {
    return job.can_rerun(consumer) && job.get_row(consumer).state != TaskState::kFailed &&
           job.components[job.tasks[consumer].component].open_rerun_count > 0;
  });
}

bool is_kept_for_takeover(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.get_row(producer);
  // The outputs of a task that is saving are about to count as committed.
  const bool is_valid = row.has_committed() || row.state == TaskState::kSaving || job.is_upload(producer);
  if (get_hold_duration_ms(job) == 0 || !is_valid || row.is_stale || row.is_partial) return false;
  const auto may_run_again = [&](TaskIndex consumer) {
    return job.get_row(consumer).is_unsuccessful() ||
           (!job.can_recompute(object) && job.can_rerun(consumer) &&
            job.components[job.tasks[consumer].component].unsuccessful_count > 0);
  };
  return job.get_object_row(object).delivery == Delivery::kAbandoned ||
         std::ranges::any_of(job.graph->get_consumers(object), may_run_again);
}

bool is_retained(const Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  return !is_replaced_by_rerun(job, object) &&
         (entry.reference_count > 0 || (entry.hold_count > 0 && !job.can_recompute(object)) ||
          is_kept_for_takeover(job, object) || is_mirrored_for_rollback(job, object));
}

bool is_replica_in_use(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const Key key = job.get_key(object);
  const TaskIndex producer = job.graph->get_producer(object);
  // Until the task is done, a restart rejects the copies on other workers.
  const bool is_unsaved_original = job.objects[object].reference_count > 0 && job.is_syncing(producer) &&
                                   job.get_row(producer).worker == worker.index;
  return worker.replicas.at(key).upload_count > 0 || worker.input_user_counts.contains(key) ||
         worker.storage.read_counts.contains(key) || state.is_in_grace_period() || is_unsaved_original;
}

bool can_drop_replica(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const Replica& replica = worker.replicas.at(job.get_key(object));
  const Object& entry = job.objects[object];
  if (is_replica_in_use(state, job, object, worker)) return false;
  if (!replica.is_present() || is_replaced_by_rerun(job, object)) return true;
  if (job.is_stored_durably(object) && awaits_delivery(state, job, object) && !worker.record.is_draining())
    return entry.present_count > 1;
  if (entry.reference_count == 0) {
    if (state.may_have_unprocessed_loss()) return false;
    if (!is_pinned_for_rollback(job, object) && !is_required_for_rerun(state, job, object)) return true;
  }
  const uint32_t safe_count = count_safe_copies(state, job, object, worker.index);
  if (safe_count >= get_required_copy_count(job, object)) return true;
  // A paused drain counts as a holder, so replication would restore the copy on the same worker.
  return safe_count == 1 && worker.record.is_draining() && !state.is_drain_paused(worker) &&
         lacks_second_holder(state, job, object, job.get_size(object));
}

bool can_release_copy(const State& state, const Job& job, ObjectIndex object) {
  if (!job.is_short_of_space) return false;
  return job.risks_never_outputs || state.admission.copy_count == 1 || !preserves_never_output(job, object);
}

bool is_reserved_for_rollback(const State& state, const Job& job, ObjectIndex object) {
  return !state.options.has_fixed_workers && may_be_rollback_input(job, object) && preserves_never_output(job, object);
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

bool awaits_second_holder(State& state, const Job& job, ObjectIndex object) {
  const auto may_stay = [](const WorkerEntry& holder) {
    return holder.keeps_replicas() || holder.is_restart_expected();
  };
  if (job.can_recompute(object) || job.is_stored_durably(object) ||
      count_durable_copies(state, job, object, may_stay) == 2)
    return false;
  if (!job.is_never_output(object)) return awaits_free_space(state, job, object);
  const auto may_take_copy = [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    const TimeUs fault_started_at = std::max(worker.health.first_excluded_at, worker.health.fault_recurred_at);
    const bool is_excluded =
        (worker.health.exclusion >= Exclusion::kFailingDownloads || worker.health.has_failing_disk(state.now)) &&
        state.now - fault_started_at < get_absence_timeout(state.options);
    return (worker.is_restart_expected() || (is_excluded && !worker.record.is_draining())) &&
           worker.configured_capacity_bytes >= job.get_size(object) &&
           worker.get_replica_state(job.get_key(object)) != ReplicaState::kDurable;
  };
  // No task reads a pure result, so the wait would only delay the delivery that protects it.
  return (!job.graph->get_consumers(object).empty() &&
          (awaits_free_space(state, job, object) || has_absent_copy_target(state))) ||
         std::ranges::any_of(state.live_workers, may_take_copy);
}

uint32_t get_target_copy_count(const State& state, const Job& job, ObjectIndex object) {
  if (needs_durable_copies(state, job, object)) return get_required_copy_count(job, object);
  return (is_kept_for_takeover(job, object) && is_irreplaceable(job, object)) || is_mirrored_for_rollback(job, object)
             ? 2
             : 1;
}

bool spans_two_machines(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded) {
  if (job.is_stored_durably(object)) return true;
  const WorkerEntry* first_holder = nullptr;
  for (const WorkerIndex index : job.objects[object].holders) {
    const WorkerEntry& holder = state.get_worker(index);
    if (index == excluded || !state.is_safe_holder(holder) ||
        holder.get_replica_state(job.get_key(object)) != ReplicaState::kDurable)
      continue;
    if (first_holder != nullptr && (holder.machine_id == 0 || holder.machine_id != first_holder->machine_id))
      return true;
    first_holder = &holder;
  }
  return false;
}

void collect_garbage(State& state, Job& job, ObjectIndex object) {
  constexpr size_t kHeldCopyCount = 2;
  const Object& entry = job.objects[object];
  if (entry.reference_count > 0) return;
  const bool is_pinned = is_retained_for_rollback(state, job, object) || is_retained_for_mirror(state, job, object);
  const bool is_kept = is_kept_for_takeover(job, object);
  if (entry.hold_count == 0 && !is_pinned) {
    if (!is_kept) {
      delete_all_replicas(state, job, object, DeleteReason::kUnneeded);
      return delete_copy_in_store(state, job, object);
    }
    delete_incomplete_replicas(state, job, object);
  }
  if (entry.holders.size() == 1)
    state.get_worker(entry.holders[0]).replicas.at(job.get_key(object)).is_only_copy = false;
  if (is_pinned) {
    state.worklists.retained_objects.insert(job.get_key(object));
    return;
  }
  if (is_kept) return state.worklists.underreplicated_objects.push_back(job.get_key(object));
  for (size_t index = entry.holders.size(); index-- > 0 && entry.present_count > kHeldCopyCount;) {
    WorkerEntry& worker = state.get_worker(entry.holders[index]);
    if (count_safe_copies(state, job, object, worker.index) > 0 &&
        get_eviction_cost(state, job, object, worker) == EvictionCost::kNone) {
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

}  // namespace handoff
