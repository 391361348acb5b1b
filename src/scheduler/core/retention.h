// Promise 3: which replicas may go, and which durable copies an object must have.
#pragma once

#include <absl/functional/function_ref.h>

#include "scheduler/core/state.h"

namespace handoff {

// Whether `object` stays even without a reference. Recomputing an output of a nondeterministic task can restart the
// rollback that needs it, without end.
bool is_pinned_for_rollback(const Job& job, ObjectIndex object);
// Whether the job has hold_on_failure, and one that takes over from it may need `object`. Such an object is not
// garbage, but it may be evicted unless it requires protection.
bool is_kept_for_takeover(const Job& job, ObjectIndex object);
// Whether the object is referenced, irreplaceable and held for reruns, or kept for a takeover. A drain never removes
// the last copy of such an object.
bool is_retained(const Job& job, ObjectIndex object);
// Whether a download or an attempt reads the replica, or the state of the object is still uncertain.
bool is_replica_in_use(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether the object needs the copies of protection.h: a retained output of rerun=never, or an uploaded file that a
// task may still read.
bool requires_protection(const Job& job, ObjectIndex object);

// Returns that protection, or kSingleCopy for any other object.
Protection get_required_protection(const State& state, const Job& job, ObjectIndex object);

// Returns as much of it as the present workers can give.
Protection get_target_protection(const State& state, const Job& job, ObjectIndex object);

// Collects the stored copy, and the durable replicas on the holders that satisfy `is_counted`, until they give the
// required protection.
CopySet collect_copies(const State& state, const Job& job, ObjectIndex object,
                       absl::FunctionRef<bool(const WorkerEntry&)> is_counted);

// Counts only the safe holders other than `excluded`.
CopySet collect_safe_copies(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded = kNone);

// Whether nothing reads the replica, and it adds nothing that the object requires to the other safe copies. It may
// still be of value: see EvictionCost.
bool can_drop_replica(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);

// Deletes the replicas of `object` if nothing needs it, and all but two if only reruns may.
void collect_garbage(State& state, Job& job, ObjectIndex object);
// Has the objects that were kept for a rollback or for a second copy collected, unless they are still needed.
void review_retained_objects(State& state);

}  // namespace handoff
