// Stored copies: replicas at a URL, which the journal lists and any worker can download. One is either in the job's
// store or an exported result. See docs/scheduler-core.md.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Requires Job::has_stored_copy. The copy in the store is preferred.
std::string get_stored_url(const Job& job, ObjectIndex object);
// Whether the object has a stored copy, and `worker` is not waiting to retry a failed download of one.
bool can_download_stored_copy(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);
// Whether `object` is an undelivered result that a collector or an export is about to read from a worker.
bool awaits_delivery(const State& state, const Job& job, ObjectIndex object);

// Works towards a copy of `object` in the job's store. Returns false if the job has none. Idempotent. If the order
// fails or has to wait, replicate_object is called later, and decides again whether the object needs that copy.
bool request_stored_copy(State& state, Job& job, ObjectIndex object);
// Has replicas of `worker` written to their jobs' stores until make_space could free `bytes`, except those of the
// sorted `kept_keys`. Those that are read last go first. Returns the bytes that are being written or wait for a retry.
uint64_t spill_replicas(State& state, WorkerEntry& worker, uint64_t bytes, std::span<const Key> kept_keys);
// Spills the replicas of jobs that exceed the pool before the disks are full, so that their tasks need not wait for a
// stall. One call covers as many workers as the work budget allows.
void spill_ahead(State& state);
// Continues a spill of `object`, and notes if it needs a replica that no consumer would fetch.
void review_stored_copy(State& state, Job& job, ObjectIndex object);
// Downloads the first of those replicas.
void restore_replicas(State& state, Job& job);
// Starts a durable download unless `worker` has the object or is receiving it. Does nothing if no source is available.
void download_from_any_source(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);

// Journals the copy that `order` has made if its object still has those bytes, and deletes it otherwise.
void finish_stored_copy(State& state, const StorageOrder& order, bool has_succeeded);
// Journals that the object's path below the results URL has its present bytes.
void mark_exported(State& state, Job& job, ObjectIndex object);
// Deletes the copy in the store of an object that nothing needs, if it has one.
void delete_copy_in_store(State& state, Job& job, ObjectIndex object);
// Call before the bytes of `object` change or are discarded.
void invalidate_stored_copies(State& state, Job& job, ObjectIndex object);

void record_stored_download(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker);
// Requires that the download of `message` has kStoreSource.
void handle_stored_download_failure(State& state, Job& job, WorkerEntry& worker, const pb::FetchFailed& message);

// Makes the objects with stored copies available, when a job starts or is restored.
void activate_stored_copies(State& state, Job& job);
// Gives `job` the copies in the store that `held_job` has of the keys of `objects`, and deletes the others.
void adopt_stored_copies(State& state, Job& job, const Job& held_job,
                         const absl::btree_map<ObjectIndex, ObjectIndex>& objects);

}  // namespace handoff
