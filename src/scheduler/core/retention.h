// Promise 3: which replicas may go, and which durable copies an object must have.
#pragma once

#include <absl/functional/function_ref.h>

#include "scheduler/core/state.h"

namespace handoff {

// Whether `object` stays even without a reference. Recomputing an output of a nondeterministic task can restart the
// rollback that needs it, without end.
bool is_pinned_for_rollback(const Job& job, ObjectIndex object);
// Whether no rerun could restore `object`: its producer cannot rerun, or mirroring has released an ancestor of that
// kind.
bool is_irreplaceable(const Job& job, ObjectIndex object);
// Whether an open rerun may lead to a rerun that reads `object`. Its rollback reaches the tasks that commit until then
// too, and recomputes their deleted inputs, so any task of its component may be reopened.
bool may_be_rollback_input(const Job& job, ObjectIndex object);
// Whether the job has hold_on_failure, and one that takes over from it may need `object`. Such an object is not
// garbage, but it may be evicted.
bool is_kept_for_takeover(const Job& job, ObjectIndex object);
// Whether the object is referenced, irreplaceable and held for reruns, or kept for a takeover. A drain never removes
// the last copy of such an object.
bool is_retained(const Job& job, ObjectIndex object);
// Whether a download or an attempt reads the replica, or the state of the object is still uncertain.
bool is_replica_in_use(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether the job can run without the replica. It may still be of value: see EvictionCost.
bool can_drop_replica(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether a stall may evict a copy of `object` that can_drop_replica protects.
bool can_release_copy(const State& state, const Job& job, ObjectIndex object);
// Whether the job waits for more disk space rather than give up the last copy of the unreferenced `object`, without
// which the rollback of an open rerun would need a task with rerun=never to run again.
bool is_reserved_for_rollback(const State& state, const Job& job, ObjectIndex object);
// Whether the object is referenced, or cannot be recomputed and a rerun may still read it. False for the output of a
// stale task, which can_drop_replica releases: replacing its evicted replicas would never end.
bool needs_durable_copies(const State& state, const Job& job, ObjectIndex object);
// Whether the object has its durable copies, or as many as the workers can give it.
bool has_required_copies(const State& state, const Job& job, ObjectIndex object);
// Whether an output of rerun=never has fewer than two durable copies, and a peer that could hold the second one is
// restarting, excluded or short of space that other programs use, for less than the absence timeout so far. An input
// file waits only for such space.
bool awaits_second_holder(State& state, const Job& job, ObjectIndex object);
// Returns how many durable copies a retained object should have.
uint32_t get_target_copy_count(const State& state, const Job& job, ObjectIndex object);
// Counts the durable replicas on the holders that satisfy `is_counted`, up to two. Two holders with one address count
// once, because one has replaced the other, which is not yet declared lost.
uint32_t count_durable_copies(const State& state, const Job& job, ObjectIndex object,
                              absl::FunctionRef<bool(const WorkerEntry&)> is_counted);
// Counts only the safe holders other than `excluded`.
uint32_t count_safe_copies(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded = kNone);
// Whether the safe copies other than that on `excluded` lie on at least two machines.
bool spans_two_machines(const State& state, const Job& job, ObjectIndex object, WorkerIndex excluded = kNone);

// Deletes the replicas of `object` if nothing needs it, and all but two if only reruns may.
void collect_garbage(State& state, Job& job, ObjectIndex object);
// Has the objects that were kept for a rollback or for a second copy collected, unless they are still needed.
void review_retained_objects(State& state);

}  // namespace handoff
