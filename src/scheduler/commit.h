// Commits an attempt's outputs, and rolls back what descends from bytes that a rerun has changed.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Requires that the attempt succeeded, was not revoked and is already unregistered from `worker`.
void commit_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const pb::AttemptFinished& report);

// Finishes a task in state kSaving if its outputs have enough copies.
void finish_saving(State& state, Job& job, TaskIndex task);
// Drops the outputs of a task in state kSaving, which no consumer has seen, and makes it pending again.
void discard_unsaved_outputs(State& state, Job& job, TaskIndex task);

}  // namespace handoff
