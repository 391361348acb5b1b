// Starts the requested downloads as the links and the disks allow, and moves slow ones to better sources.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

void start_transfers(PolicyState& state);
// For the changes kDownloadAdvanced, kDownloadFinished and kDownloadInterrupted of a live job.
void handle_download_change(PolicyState& state, const Change& change);
// Whether `worker` has a request that waits only for its download window or for its turn.
bool has_open_source(PolicyState& state, const WorkerEntry& worker);
// Has the workers that wait for the upload window of `source` choose their sources again.
void release_destinations(PolicyState& state, WorkerIndex source);
// Looks again at the requests for which no single event announces that they can start.
void retry_transfers(PolicyState& state, WorkerIndex worker);

}  // namespace handoff::policy
