// Opens groups of tasks, splits them into parts, and lets workers claim the parts.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Opens queued groups until there is a part for each starving worker, and at least one. Returns whether it opened any.
bool open_groups(State& state, Job& job);
// Gives `worker` the oldest part that it may take from a group before `group_limit`. Returns whether there was one.
bool claim_next_part(State& state, Job& job, WorkerEntry& worker, uint32_t group_limit);
void claim_part(State& state, Job& job, uint32_t part, WorkerEntry& worker);

// Discards the job's parts if they were made for far smaller objects or far fewer workers than there are now.
void replan_if_outdated(State& state, Job& job);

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
