// Makes the durable copies that retention.h asks for: chooses their sources and targets, and starts them.
#pragma once

#include "scheduler/core/eviction.h"

namespace handoff {

// Whether `worker` may download `object` from `source` now. A relay needs a path to a complete replica.
bool can_download(const State& state, Key key, const WorkerEntry& worker, const WorkerEntry& source);
// Returns the least busy worker with a complete replica from which `worker` may download, or null.
WorkerEntry* choose_source(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Returns what choose_source returns, or kStoreSource if that is none or has failed and the stored copy can be
// downloaded, or kNone.
WorkerIndex choose_any_source(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether a usable worker could store a further durable copy of `object` without an eviction.
bool has_free_copy_target(const State& state, const Job& job, ObjectIndex object);
// Returns a worker without a replica of `object` that has the space for one, if need be after evictions of at most
// `max_cost`, or null. It prefers a machine that has no durable copy. The sorted `kept_keys` lose no copy of value.
WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object,
                                EvictionCost max_cost = EvictionCost::kKeptIrreplaceableLastCopy,
                                std::span<const Key> kept_keys = {});
// For an object that a client has failed to transfer for some time. Returns a worker without a replica that has space
// for one and no recent failure with a client, or null. It evicts no last copy of an irreplaceable object.
WorkerEntry* choose_target_for_client(State& state, const Job& job, ObjectIndex object);
// Whether a worker has the object or the space for it, and no client has failed with it during or just before `streak`.
bool has_untried_worker(State& state, const Job& job, ObjectIndex object, const FailureStreak& streak);

// Works towards one more durable copy, on a worker other than `excluded`: promotes a cache copy, or starts a download.
// Returns whether that is under way.
bool add_durable_copy(State& state, Job& job, ObjectIndex object, WorkerIndex excluded, EvictionCost max_cost);
// Works towards the copies with which `worker` could leave, as far as that costs the peers nothing.
void copy_to_peer(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether a copy that `object` lacks must wait, because it would take the space that a task needs.
bool is_copy_deferred(State& state, const Job& job, ObjectIndex object);
// Orders the durable copies that `object` lacks. Those that needs_durable_copies does not ask for cost no other object
// a copy.
void replicate_object(State& state, Job& job, ObjectIndex object);
// Schedules replicate_object for each needed object of `job` that has a replica.
void queue_replication(State& state, const Job& job);

}  // namespace handoff
