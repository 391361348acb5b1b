// A new job takes over from a held one. It adopts the commits of the tasks that are unchanged, as if it had run them
// itself, so a lost output is recomputed and rolled back like any other. The holders rename their replicas.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// Why the submit of a job should wait before it takes over from its held job.
struct HeldCopyWait {
  bool is_repairing =
      false;            // An output of rerun=never is about to get its protection back, which is worth a short wait.
  std::string absence;  // If not empty, says which of them only an absent worker may have. That wait is mandatory.
};

// Linear in the held job.
HeldCopyWait check_held_copies(const State& state, const Job& job);
// Requires that no task of `job` has been assigned. The caller ends `held_job` in the same turn.
void take_over_job(State& state, Job& job, const Job& held_job);
// Lets the tasks of such jobs start once the holders are back, or after an eighth of a lease. Otherwise the first
// worker to reconnect would get them all, and download their inputs.
void end_holder_waits(State& state);

// Returns `hello` with the ids that the replicas of former held jobs have in the jobs that took them over, and adds
// those renames to `welcome`. Returns nothing if there are none.
std::optional<pb::Hello> rename_held_replicas(const State& state, const pb::Hello& hello, pb::Welcome* welcome);

}  // namespace handoff
