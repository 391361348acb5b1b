// Finds the held job that --resume takes over.
#pragma once

#include <optional>

#include "client/resume_plan.h"
#include "client/scheduler_client.h"

namespace handoff {

// Returns the latest held job that delivered to the directory of `manifest`, and has the name or a result of `graph`.
absl::StatusOr<std::optional<HeldJob>> find_held_job(SchedulerClient& client, const JobGraph& graph,
                                                     const Manifest& manifest);

}  // namespace handoff
