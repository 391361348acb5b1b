// The object directory: which worker holds which replica in which state, indexed in both directions.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Why a replica is deleted. Each reason is a condition under which promise 3 allows that, and delete_replica checks it.
enum class DeleteReason : uint8_t {
  kIncomplete,  // Its download has not finished.
  kUnneeded,    // No open task, undelivered result or possible rerun needs the object.
  kEvicted,     // Nothing reads it, and the object keeps the durable copies that it needs elsewhere.
  kRewritten,   // Its producer is ready to rerun, and has no space beside it.
  kSuperseded,  // An attempt of its producer is committing other bytes.
  kUnsaved,     // No consumer can have read it, and its producer runs again.
};

// Lists a complete replica. Requires that `worker` has none of `object`.
void add_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt,
                 ReplicaState replica_state);
// Requires a listed replica, and a new state other than kAbsent and kIncoming.
void set_replica_state(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, ReplicaState replica_state);
// Tells the worker to sync and verify its cache copy.
void promote_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);
// The answer is ReplicaSynced once the replica is durable and verified, and otherwise ReplicaLost.
void request_sync(State& state, WorkerEntry& holder, Key key);
// Deletes the replica in favour of the same bytes, which `attempt` has just saved on that worker.
void replace_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt);
void request_verification(State& state, WorkerEntry& holder, Key key);

// Tells `worker` to download `object` from `source`, which may be kClientSource or kStoreSource, or moves its
// download there.
void start_download(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, WorkerIndex source,
                    bool is_durable);
// Removes the download from the outgoing load of its source, until the next start_download. Idempotent.
void release_source_link(State& state, WorkerEntry& worker, Key key);
// Leaves the download without a source, and likewise those that it relays to, which would otherwise wait forever.
void interrupt_download(State& state, WorkerEntry& worker, Key key);

// Unlists a replica that the worker no longer has or cannot offer. Attempts that wait for it are retracted.
void forget_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);
// Like forget_replica, and tells the worker to delete it. Aborts unless `reason` holds.
void delete_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, DeleteReason reason);
void delete_all_replicas(State& state, Job& job, ObjectIndex object, DeleteReason reason);
void delete_incomplete_replicas(State& state, Job& job, ObjectIndex object);
// Unlists every replica of a job that is ending. Leaves the job's own tables as they are.
void forget_job_replicas(State& state, Job& job);

// The replicas of a silent worker stay listed, and make no object available.
void set_silent(State& state, WorkerEntry& worker, bool is_silent);

}  // namespace handoff
