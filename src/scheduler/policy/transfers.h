// Starts the requested downloads as the links and the disks allow, and moves slow ones to better sources.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

void start_transfers(PolicyState& state);
// For the changes kDownloadAdvanced, kDownloadFinished and kDownloadInterrupted of a live job.
void handle_download_change(PolicyState& state, const Change& change);
// Looks again at the requests that found no source or no space.
void retry_transfers(PolicyState& state, WorkerIndex worker);

}  // namespace handoff::policy
