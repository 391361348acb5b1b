// Which worker holds which part of the plan: claims, releases, and their restoration after a restart.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Returns the most disk space that one part may need on `worker`. The rest is for the reservations of a few tasks,
// which exceed their average size.
uint64_t get_part_budget(const Job& job, const WorkerEntry& worker);

// Lists a new part as unclaimed. If its inputs are already on one worker, as after a restart, that worker claims it.
void offer_part(State& state, Job& job, uint32_t index);
// Gives `worker` the oldest part that it may take from a group before `group_limit`. Returns whether there was one.
bool claim_next_part(State& state, Job& job, WorkerEntry& worker, uint32_t group_limit);
void claim_part(State& state, Job& job, uint32_t part, WorkerEntry& worker);

// Call when `worker` starts or stops accepting work.
void admit_worker(State& state, WorkerEntry& worker);
void evacuate_worker(State& state, WorkerEntry& worker);
// Offers the parts of `worker` to the others, except those whose outputs would be costly to move.
void release_unstarted_parts(State& state, WorkerEntry& worker);
// Offers the next root of a worker to the others if its disk is full and no older part will free it.
void share_blocked_root(State& state, const WorkerEntry& worker);

// Rebuilds the journaled plan, so that a restart leaves tasks with their inputs. Call before any task is queued.
void restore_parts(State& state, Job& job);

}  // namespace handoff
