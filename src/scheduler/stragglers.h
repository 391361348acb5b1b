// Keeps workers that are silent, disconnected or far slower than their peers from delaying the others.
#pragma once

#include "scheduler/state.h"

namespace handoff {

inline constexpr double kStragglerFactor = 5;

// Whether the scheduler has restarted so recently that the awaited workers are probably about to reconnect.
bool are_reconnects_expected(const State& state);
// Moves the unassigned work of absent workers at once. Their attempts and replicas stay until they are lost.
void check_absent_workers(State& state);
// Call for every frame from `worker`.
void record_contact(State& state, WorkerEntry& worker);
// Whether `worker` lacks an input of `task` that only absent workers have.
bool has_unreachable_input(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker);

// Call before the estimates include this run.
void check_run_time(State& state, const Job& job, TaskIndex task, WorkerEntry& worker, double run_seconds);
// Call after a new sample of the rate at which `worker` receives.
void check_receive_rate(State& state, WorkerEntry& worker);
size_t count_stragglers(const State& state);
// Makes `worker` release the parts that are mostly unfinished, and only steal for `duration_us`.
void mark_straggler(State& state, WorkerEntry& worker, TimeUs duration_us, std::string_view reason);

}  // namespace handoff
