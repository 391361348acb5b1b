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

// Whether `object` is the output of a stale task. Nobody may read it, and the task's rerun writes a new one.
bool is_replaced_by_rerun(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  return job.get_row(producer).is_stale && job.can_rerun(producer);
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

// A job that release 0.5.0 or an earlier one has made mirror lacks the space for what its reruns would read. So an
// input stays only until the referenced outputs that derive from it are protected.
bool is_retained_for_mirror(const State& state, const Job& job, ObjectIndex object) {
  if (!job.totals.mirrors_outputs()) return false;
  const Protection target = get_required_protection(state, job).limit_to(state.protection.best);
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<ObjectIndex> stack = {object}; !stack.empty();) {
    const ObjectIndex next = stack.back();
    stack.pop_back();
    for (const TaskIndex consumer : job.graph->get_consumers(next)) {
      if (!job.get_row(consumer).has_committed() || !visited_tasks.insert(consumer).second) continue;
      for (const ObjectIndex output : job.get_outputs(consumer)) {
        if (job.objects[output].reference_count == 0) {
          stack.push_back(output);
        } else if (!collect_safe_copies(state, job, output).get_protection().covers(target)) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace

bool is_pinned_for_rollback(const Job& job, ObjectIndex object) {
  return job.counts.open_stale_task_count > 0 && job.tasks[job.graph->get_producer(object)].rollback_count > 1;
}

bool is_kept_for_takeover(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.get_row(producer);
  // The outputs of a task that is saving are about to count as committed.
  const bool is_valid = row.has_committed() || row.state == TaskState::kSaving || job.is_upload(producer);
  if (get_hold_duration_ms(job) == 0 || !is_valid || row.is_stale || row.is_partial || job.is_absent(object))
    return false;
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
  return !is_replaced_by_rerun(job, object) && !job.is_absent(object) &&
         (entry.reference_count > 0 || (entry.hold_count > 0 && !job.can_recompute(object)) ||
          is_kept_for_takeover(job, object));
}

bool requires_protection(const Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  if (job.is_absent(object)) return false;
  if (job.can_recompute(object))
    return job.totals.mirrors_outputs() && entry.reference_count > 0 && !is_replaced_by_rerun(job, object);
  // The client that takes a held job over has the original of an upload.
  return (job.totals.mirrors_outputs() ? entry.reference_count > 0 : entry.is_needed()) ||
         (job.is_never_output(object) && is_kept_for_takeover(job, object));
}

Protection get_required_protection(const State& state, const Job& job, ObjectIndex object) {
  return requires_protection(job, object) ? get_required_protection(state, job) : kSingleCopy;
}

Protection get_target_protection(const State& state, const Job& job, ObjectIndex object) {
  const Protection target = get_required_protection(state, job, object).limit_to(state.protection.best);
  return target.has_copy() ? target : kSingleCopy;
}

CopySet collect_copies(const State& state, const Job& job, ObjectIndex object,
                       absl::FunctionRef<bool(const WorkerEntry&)> is_counted) {
  CopySet copies(state.protection.uses_zones);
  if (job.is_stored_durably(object)) copies.add_stored_copy();
  const bool is_protected = requires_protection(job, object);
  const Protection required = is_protected ? get_required_protection(state, job) : kSingleCopy;
  for (const WorkerIndex index : job.objects[object].get_durable_holders()) {
    if (copies.get_protection().covers(required)) break;
    const WorkerEntry& holder = state.get_worker(index);
    // The pause of a drain ends with the stall, so no protection may rest on it.
    if (is_counted(holder) && !(is_protected && holder.record.is_draining())) copies.add_worker(holder);
  }
  return copies;
}

CopySet collect_safe_copies(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded) {
  return collect_copies(state, job, object, [&](const WorkerEntry& holder) {
    return holder.index != excluded && state.is_safe_holder(holder);
  });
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
  // A job that lacks the space for its pinned outputs risks further rollbacks, but not endless ones.
  constexpr uint8_t kMaxRollbackCount = 32;
  if (is_replica_in_use(state, job, object, worker)) return false;
  if (!worker.has_present_replica(job.get_key(object)) || is_replaced_by_rerun(job, object)) return true;
  if (job.is_stored_durably(object) && awaits_delivery(state, job, object) && !worker.record.is_draining())
    return job.objects[object].present_count > 1;
  if (job.objects[object].reference_count == 0) {
    if (state.may_have_unprocessed_loss()) return false;
    const bool ends_rollbacks = is_pinned_for_rollback(job, object) &&
                                job.tasks[job.graph->get_producer(object)].rollback_count > kMaxRollbackCount;
    if (is_retained_for_mirror(state, job, object)) return false;
    if (!requires_protection(job, object) && !ends_rollbacks) return true;
  }
  const CopySet others = collect_safe_copies(state, job, object, worker.index);
  return others.get_protection().covers(
      others.predict_protection(worker).limit_to(get_required_protection(state, job, object)));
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
    if (collect_safe_copies(state, job, object, worker.index).get_protection().has_copy() &&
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
