// Task state changes, and the reference counts, availability and readiness that follow from them.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// The only way to change a task's row: journals `row` and updates everything that is derived from it. `outputs` is
// empty or replaces the rows of all outputs, and then an output whose size changes must have no replica.
void update_task(State& state, Job& job, TaskIndex task, const TaskRow& row, std::span<const ObjectRow> outputs = {});
void set_task_state(State& state, Job& job, TaskIndex task, TaskState task_state);
std::vector<ObjectRow> copy_output_rows(const Job& job, TaskIndex task);

// Journals the delivery state of a result and updates its reference.
void set_delivery(State& state, Job& job, ObjectIndex object, Delivery delivery);

// Call after a change of the object's present_count or of its producer's has_stale_ancestor.
void update_availability(State& state, Job& job, ObjectIndex object);
void update_readiness(State& state, Job& job, TaskIndex task);
// Whether `task` is pending in a job that goes on, is not delayed, and has each input that is not omitted.
bool has_available_inputs(const Job& job, TaskIndex task);

// Releases the holds of the component's tasks if none of them can rerun any more. Requeues a large component.
void release_holds(State& state, Job& job, uint32_t component);

// Asks the worker to end the attempt unless its command has started.
void retract_attempt(State& state, WorkerEntry& worker, Key attempt_key);
// Kills the attempt and bars it from committing. Unless it has another, the task is pending once the worker confirms.
void revoke_attempt(State& state, WorkerEntry& worker, Key attempt_key);
// Requires that `task` is assigned.
void revoke_all_attempts(State& state, Job& job, TaskIndex task);
void send_kill(State& state, WorkerEntry& worker, Key attempt_key, bool only_if_queued);

}  // namespace handoff
