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
// Whether a usable worker could store a copy that adds to the protection of `object`, without an eviction.
bool has_free_copy_target(const State& state, const Job& job, ObjectIndex object);

// Likewise, after evictions of at most `max_cost`.
bool can_add_copy(State& state, const Job& job, ObjectIndex object, EvictionCost max_cost);

// Whether the object lacks protection, and a working peer that satisfies `may_have_space` could add to it.
bool may_gain_copy(const State& state, const Job& job, ObjectIndex object,
                   absl::FunctionRef<bool(const WorkerEntry&)> may_have_space);

// Returns the usable workers on which a copy would add to that protection, the best first, whatever space they have.
std::vector<WorkerIndex> list_copy_targets(const State& state, const Job& job, ObjectIndex object, size_t max_count);
// Returns a worker without a replica of `object` that has the space for one, if need be after evictions, or null.
WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object);
// For an object that a client has failed to transfer for some time. Returns a worker without a replica that has space
// for one and no recent failure with a client, or null.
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
// Orders the next durable copy that `object` lacks, on a worker or in the store.
void replicate_object(State& state, Job& job, ObjectIndex object);
// Returns the position of a further copy of `object` among those that wait for one link.
CopyOrder get_copy_order(const State& state, const Job& job, ObjectIndex object);
// Calls replicate_object for the waiting copies of Worklists::copy_sources, as far as their upload windows allow.
void start_waiting_copies(State& state);
// Schedules replicate_object for each needed object of `job` that has a replica.
void queue_replication(State& state, const Job& job);

}  // namespace handoff
