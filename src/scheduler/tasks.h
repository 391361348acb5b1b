// Task state changes, and the reference counts, availability and readiness that follow from them.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// The only way to change a task's row: journals `row` and updates everything that is derived from it.
// `with_outputs` journals the rows of the task's outputs too.
void update_task(State& state, Job& job, TaskIndex task, const TaskRow& row, bool with_outputs = false);
void set_task_state(State& state, Job& job, TaskIndex task, TaskState task_state);

// Journals the delivery state of a result and updates its reference.
void set_delivery(State& state, Job& job, ObjectIndex object, Delivery delivery);

// Call after a change of the object's present_count or of its producer's has_stale_ancestor.
void update_availability(State& state, Job& job, ObjectIndex object);
// Queues or unqueues `task` if its readiness has changed.
void update_readiness(State& state, Job& job, TaskIndex task);

// Releases the holds of the component's tasks if none of them can rerun any more. Requeues a large component.
void release_holds(State& state, Job& job, uint32_t component);

}  // namespace handoff
