// Finds the held job that --resume takes over.
#pragma once

#include <optional>

#include "client/resume_plan.h"
#include "client/scheduler_client.h"

namespace handoff {

// The job of `status` may also be live.
absl::StatusOr<HeldJob> fetch_job_records(SchedulerClient& client, const pb::JobStatus& status);

// Returns the latest held job that delivered to `store`, and has the name or a result of `graph`. Returns
// kAlreadyExists if its directory is only a copy of that job's.
absl::StatusOr<std::optional<HeldJob>> find_held_job(SchedulerClient& client, const JobGraph& graph,
                                                     const ResultStore& store, const Manifest& manifest);

}  // namespace handoff
