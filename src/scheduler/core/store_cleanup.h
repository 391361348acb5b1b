// Promise 4 in a store: has workers delete the copies that nothing needs, and the prefixes of ended jobs.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Journals the job's prefix, and returns a URL below it that no other order has had or will have. The prefix is not
// deleted before end_store_write is called with that URL.
std::string begin_store_write(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker);
void end_store_write(State& state, const std::string& url);

// Schedules the deletion of one copy. After a scheduler restart, it goes with its prefix instead.
void delete_store_url(State& state, const std::string& url);
// Call once the worker is ready again or lost, so that it no longer writes the copies of its last connection.
void delete_cancelled_copies(State& state, WorkerEntry& worker);
// Schedules the deletion of the prefixes of a job that is ending, and of the uploads of its unfinished exports.
void delete_store_prefixes(State& state, JobId job);
// A worker that was paused may have finished a write after its lease. So the prefixes of the jobs that have ended
// without its knowledge are deleted once more.
void repeat_prefix_deletes(State& state, const pb::Hello& hello);
// Call once after the journal has been replayed.
void restore_store_cleanup(State& state);

// Sends the due deletes to any worker.
void send_store_deletes(State& state);
// `answer` is null if the worker's connection has closed.
void finish_store_delete(State& state, const std::string& prefix, const pb::StorageFinished* answer);

// Whether a prefix could be deleted now, and no worker has failed at that yet.
bool has_untried_store_deletes(const State& state);
// Names the prefixes of the ended `job` that still exist, with the cause.
std::vector<std::string> list_store_delete_notes(const State& state, JobId job);

}  // namespace handoff
