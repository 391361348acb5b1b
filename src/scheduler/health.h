// Judges workers by how their attempts and transfers end.
#pragma once

#include <string_view>

#include "scheduler/state.h"

namespace handoff {

// Updates the worker's speed, and suspends a worker on which `task` failed if that has become a pattern.
void learn_from_success(State& state, const Job& job, TaskIndex task, WorkerEntry& worker, double run_seconds);
// Gives the worker no tasks for a time that doubles with each suspension in a row. It still serves its replicas.
void suspend_worker(State& state, WorkerEntry& worker, std::string_view reason);

// When downloads between two responsive workers keep failing, quarantines the one that is the likelier cause.
void record_transfer_failure(State& state, WorkerEntry& destination, WorkerEntry& source);

void learn_link_rate(State& state, WorkerEntry& worker, const pb::Heartbeat& heartbeat);
double get_link_rate(const State& state, const WorkerEntry& worker);

}  // namespace handoff
