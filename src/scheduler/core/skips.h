// Absent outputs, and the tasks that they make the scheduler skip.
//
// An absent output is committed like any other, and is available without a replica. A consumer of one is undecided, and
// so not ready, until all its inputs are available. Then it is either committed without a worker, with all its outputs
// absent, or it runs without its absent inputs.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Call for each consumer when `input` has become available, in a job with optional outputs.
void record_available_input(Job& job, TaskIndex task, ObjectIndex input);

// Makes the absent outputs of a job available that was restored from the journal, or has kept results.
void activate_absent_objects(State& state, Job& job);

// Decides the tasks of Worklists::undecided_tasks, within a budget. The policy must have seen that they are not ready,
// because their inputs change.
void decide_tasks(State& state);

// Journals which objects are absent, because an ended job has no object rows.
void record_absent_objects(State& state, Job& job);

}  // namespace handoff
