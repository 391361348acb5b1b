// Promise 3: which replicas may go, and which durable copies an object must have.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Whether `object` stays even without a reference. Recomputing an output of a nondeterministic task can restart the
// rollback that needs it, without end.
bool is_pinned_for_rollback(const Job& job, ObjectIndex object);
// Whether the job has hold_on_failure, and one that takes over from it may need `object`. Such an object is not
// garbage, but it may be evicted.
bool is_kept_for_takeover(const Job& job, ObjectIndex object);
// The one rule for deleting a replica of an object that is not garbage. Drains and every eviction ask it.
bool can_drop_replica(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether the object is referenced, or cannot be recomputed and a rerun may still read it. False for the output of a
// stale task, which can_drop_replica releases: replacing its evicted replicas would never end.
bool needs_durable_copies(const State& state, const Job& job, ObjectIndex object);
// Whether the object has its durable copies, or as many as the workers can give it.
bool has_required_copies(const State& state, const Job& job, ObjectIndex object);
// Whether a responsive worker has a complete replica of `object`.
bool has_responsive_holder(const State& state, const Job& job, ObjectIndex object);

// Deletes the replicas of `object` if nothing needs it, and all but two if only reruns may.
void collect_garbage(State& state, Job& job, ObjectIndex object);
// Has the objects that were kept for a rollback or for a second copy collected, unless they are still needed.
void review_retained_objects(State& state);
// Evicts replicas, except those of the sorted `kept_keys`, until `bytes` are free. Evicts none if that is impossible.
bool make_space(State& state, WorkerEntry& worker, uint64_t bytes, std::span<const Key> kept_keys = {});

// Whether `worker` may download `object` from `source` now. A relay needs a path to a complete replica.
bool can_download(const State& state, Key key, const WorkerEntry& worker, const WorkerEntry& source);
// Returns the least busy worker with a complete replica from which `worker` may download, or null.
WorkerEntry* choose_source(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether a usable worker could store a further durable copy of `object` without an eviction.
bool has_free_copy_target(const State& state, const Job& job, ObjectIndex object);
// Returns a worker without a replica of `object` that has the space for one, if need be after evictions, or null.
// It prefers a machine that has no durable copy.
WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object);

// Works towards one more durable copy, on a worker other than `excluded`: promotes a cache copy, or starts a download.
// Returns whether that is under way.
bool add_durable_copy(State& state, Job& job, ObjectIndex object, WorkerIndex excluded = kNone);
// Orders the durable copies that `object` lacks. An irreplaceable object that is kept only for a takeover gets them in
// free space, unless an eviction took them.
void replicate_object(State& state, Job& job, ObjectIndex object);
// Schedules replicate_object for each needed object of `job` that has a replica.
void queue_replication(State& state, const Job& job);

}  // namespace handoff
