// What workers report about their downloads and promotions.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

void handle_fetch_progress(State& state, WorkerEntry& worker, const pb::FetchProgress& message);
void handle_fetch_finished(State& state, WorkerEntry& worker, const pb::FetchFinished& message);
void handle_fetch_failed(State& state, WorkerEntry& worker, const pb::FetchFailed& message);
void handle_replica_synced(State& state, WorkerEntry& worker, const pb::ReplicaSynced& message);

}  // namespace handoff
