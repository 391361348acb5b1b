// Sends the orders that write to storage, queues them per worker, and retries them after failures. An outage or a
// refusal is retried without end, and only shows in the job's status.
#pragma once

#include <absl/functional/function_ref.h>

#include "scheduler/core/state.h"

namespace handoff {

// Whether `worker` may start an order or a download of `kind` for `job` now. After a failure it tries one at a time.
bool can_start_storage_work(const State& state, const Job& job, StorageKind kind, const WorkerEntry& worker);
// Whether an order for the object or task `index` is in progress on a worker that responds.
bool is_write_in_progress(const State& state, const Job& job, StorageKind kind, uint32_t index);
// Returns the holder of `object` that is best suited to write it, among those that satisfy `is_eligible`, or null.
WorkerEntry* choose_writer(const State& state, const Job& job, StorageKind kind, ObjectIndex object,
                           absl::FunctionRef<bool(const WorkerEntry&)> is_eligible);
// Returns whether `worker` can write the object or task `index` now. Otherwise `index` waits in its queue, and is
// reviewed when its turn comes. If other workers reach the storage and this one does not, `objects` go to one of those.
bool claim_write(State& state, Job& job, StorageKind kind, uint32_t index, WorkerEntry& worker,
                 std::span<const ObjectIndex> objects);
// Registers `order`, whose message the caller sends, and returns its id.
uint64_t add_storage_order(State& state, WorkerEntry& worker, StorageOrder order);
// Starts to download the missing `objects`, which must ascend, to a worker that has space for them and has had no
// failure of `kind`. Returns whether they are on their way to such a worker.
bool copy_to_unfailed_worker(State& state, Job& job, StorageKind kind, std::span<const ObjectIndex> objects);
// Works towards replicas of all `objects` on one worker, and spills other objects if the disks are full.
void gather_replicas(State& state, Job& job, std::span<const ObjectIndex> objects);

void record_storage_success(State& state, Job& job, StorageKind kind, const WorkerEntry& worker);
void record_storage_failure(State& state, Job& job, StorageKind kind, const WorkerEntry& worker,
                            const std::string& message);
// Doubles the delay before the next retry, up to one lease.
void add_failure(const State& state, StorageFailures& failures, const std::string& message);

void handle_storage_finished(State& state, WorkerEntry& worker, const pb::StorageFinished& message);
// Call when the worker's connection closes, which ends its orders without an answer.
void cancel_storage_orders(State& state, WorkerEntry& worker);

// Marks every queue and every delete as due. Call periodically.
void schedule_storage_retries(State& state);
// Starts what waits in the due queues.
void process_storage_queues(State& state);

// Whether a copy or an export of the job is in progress or queued, or a download from storage has failed.
bool awaits_storage(const Job& job);
// Describes the failures that delay the job or the deletion of its prefixes.
std::vector<std::string> list_storage_notes(const State& state, const Job& job);

}  // namespace handoff
