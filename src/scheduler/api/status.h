// Describes jobs and workers for clients.
#pragma once

#include "scheduler/core/core.h"

namespace handoff {

pb::JobStatus build_job_status(const Core& core, const Job& job);
pb::WorkerStatus describe_worker(const WorkerEntry& worker, const Policy& policy);
void list_workers(const CoreView& core, const Policy& policy, pb::ClientReply* reply);
// Says that no active worker fits `task`, with the numbers. Empty if one does.
std::string describe_unfit_task(const CoreView& core, const Job& job, TaskIndex task);

}  // namespace handoff
