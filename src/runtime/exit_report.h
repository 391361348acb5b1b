// Tells the scheduler that a worker has ended, so that it need not wait for the lease.
#pragma once

#include <cstdint>

#include "net/access_file.h"

namespace handoff::worker {

// Sends WorkerExited to every scheduler that the access file names now, and gives up after about a second. The worker
// and all processes of its attempts must be gone.
void report_worker_exit(const Access& initial_access, uint64_t worker_id, uint64_t incarnation);

}  // namespace handoff::worker
