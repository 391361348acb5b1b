// Second copies: of what cannot be remade, of hot objects, of waiting results, and of what is costly to recompute.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Decides whether and when `object`, which `holder` has just got, gets a second copy.
void plan_replication(State& state, Job& job, ObjectIndex object, const WorkerEntry& holder);
// Starts the copies that are due.
void start_replication(State& state);
// Advances the timers of the policy by `elapsed_us`.
void advance_replication(State& state, TimeUs elapsed_us);
// Requests a further copy of each object on the worker that cannot be remade.
void protect_irreplaceable_replicas(State& state, const WorkerEntry& absent_worker);
void record_worker_loss(State& state);

// Returns how many copies eviction must leave of a needed object.
uint32_t get_min_copy_count(const Job& job, ObjectIndex object);
// Whether `object` has two safe copies, or one while no other worker could hold it.
bool has_enough_copies(const State& state, const Job& job, ObjectIndex object);

// Returns a worker without `object` that has disk space for it, or null. `may_evict` allows evictions.
WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object, bool may_evict);

}  // namespace handoff
