// Worker sessions: the handshake, leases, loss and the digest comparison.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Rebuilds the worker table and the assigned attempts after replay, and starts the grace period.
void restore_sessions(State& state);

void handle_hello(State& state, ConnectionId connection, const pb::Hello& hello);
void handle_ready(State& state, WorkerEntry& worker);
void handle_heartbeat(State& state, WorkerEntry& worker, const pb::Heartbeat& heartbeat);
void handle_digest_result(State& state, WorkerEntry& worker, const pb::DigestResult& result);
void handle_replica_lost(State& state, WorkerEntry& worker, const pb::ReplicaLost& message);

// Ends the connection, if there is one. The worker keeps its replicas and attempts until its lease has expired.
void disconnect_worker(State& state, WorkerEntry& worker);
// Removes a worker whose attempts can no longer be running.
void remove_worker(State& state, WorkerEntry& worker, bool counts_against_tasks);

// Declares silent workers lost, ends suspensions and quarantines, and sends the digests that are due.
void check_sessions(State& state);

}  // namespace handoff
