// Decides which queued tasks one worker should take from another.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

struct Steal {
  JobState* job = nullptr;
  WorkerIndex thief = kNone;
  std::vector<TaskIndex> tasks;
  double gain_seconds = 0;
};

// Finds the batch with which the later of the two workers finishes soonest, less the price of the added bytes, and
// replaces `best` if that gains more. An input that several of the tasks read is downloaded once, so a large reference
// does not prevent a batch.
void plan_steal(PolicyState& state, WorkerIndex thief, WorkerIndex victim, Steal& best);

}  // namespace handoff::policy
