// Promises 4 and 5: the handshake, leases, and the loss of a worker.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// After a restart: awaits the journaled workers, and lists their attempts.
void restore_sessions(State& state);

void handle_hello(State& state, ConnectionId connection, const pb::Hello& hello);
void handle_ready(State& state, WorkerEntry& worker);
// For every frame of the worker's current session.
void record_contact(State& state, WorkerEntry& worker);
void handle_heartbeat(State& state, WorkerEntry& worker, const pb::Heartbeat& heartbeat);
void handle_digest_result(State& state, WorkerEntry& worker, const pb::DigestResult& result);
void handle_replica_lost(State& state, WorkerEntry& worker, const pb::ReplicaLost& message);
// The worker's attempts provably do not run, so they need not wait for its lease.
void handle_worker_exited(State& state, const pb::WorkerExited& message);

// Closes the connection of a worker that is not at fault, and gives it the time of a handshake to return.
void repeat_handshake(State& state, WorkerEntry& worker);
// Closes the connection. The worker keeps its lease, attempts and complete replicas.
void disconnect_worker(State& state, WorkerEntry& worker);
// Requires that none of the worker's attempts can still run.
void remove_worker(State& state, WorkerEntry& worker, bool is_drained);
// Call on every tick.
void check_sessions(State& state);

}  // namespace handoff
