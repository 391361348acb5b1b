// Judges workers by how their attempts and transfers end.
#pragma once

#include <string_view>

#include "scheduler/state.h"

namespace handoff {

// Updates the worker's speed, and suspends a worker on which `task` failed if that has become a pattern.
void learn_from_success(State& state, const Job& job, TaskIndex task, WorkerEntry& worker, double run_seconds);
// Gives the worker no tasks for a time that doubles with each suspension in a row. It still serves its replicas.
void suspend_worker(State& state, WorkerEntry& worker, std::string_view reason);

// When downloads between two responsive workers keep failing, excludes the likelier cause for a time: it quarantines
// the source or suspends the destination.
void record_transfer_failure(State& state, WorkerEntry& destination, WorkerEntry& source, pb::FetchFailed::Cause cause);
// A download stalled after it had received bytes, so the link is slow and not broken. Restarts the pair's failure
// period.
void record_transfer_progress(WorkerEntry& destination, WorkerIndex source);
// `source` is kNone if the download was detached from it before the report arrived.
void record_transfer_success(State& state, WorkerEntry& destination, WorkerIndex source);
// Ends the worker's exclusion for failed transfers, for a new or a lost session. The counts of exclusions stay.
void forget_transfer_failures(const State& state, WorkerEntry& worker);

void learn_link_rate(State& state, WorkerEntry& worker, const pb::Heartbeat& heartbeat);
double get_link_rate(const State& state, const WorkerEntry& worker);

}  // namespace handoff
