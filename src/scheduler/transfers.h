// Decides when each download starts, within a window per destination and per source.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Returns the share of a window that one transfer of `replica` takes.
uint64_t get_transfer_weight(const Replica& replica);

// Makes sure that `worker` has or gets a replica of `object`. The caller has checked that it fits.
void request_download(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, bool is_urgent);
// Starts the downloads that the windows allow.
void start_transfers(State& state);
void retry_downloads(State& state);

// Tells `worker` to download from `source`, which may be kClientSource. Requires that the download has no source.
void attach_download(State& state, WorkerEntry& worker, Key key, WorkerIndex source);
// Frees the download's share of both windows. It has no source afterwards.
void detach_download(State& state, WorkerEntry& worker, Key key);
// Detaches the download and queues it for a source other than its present one.
void reroute_download(State& state, WorkerEntry& worker, Key key);
// Returns the workers whose downloads of `object` have `source` as their source.
std::vector<WorkerIndex> list_children(const State& state, const Job& job, ObjectIndex object, WorkerIndex source);
void reroute_children(State& state, Job& job, ObjectIndex object, const WorkerEntry& source);

void handle_fetch_finished(State& state, WorkerEntry& worker, const pb::FetchFinished& message);
void handle_fetch_failed(State& state, WorkerEntry& worker, const pb::FetchFailed& message);
// Returns the download that a worker's message is about, or null if the message is outdated.
Download* find_download(WorkerEntry& worker, const pb::ObjectId& id, uint64_t fetch_id);
void request_verification(State& state, WorkerEntry& holder, Key key);

}  // namespace handoff
