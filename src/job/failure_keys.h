// Rewrites the keys that decide what follows the failure of a task.
#pragma once

#include <memory>

#include "job/job_graph.h"

namespace handoff {

// Returns `graph` without `max_failed_tasks` and `hold_on_failure`.
absl::StatusOr<std::shared_ptr<const JobGraph>> remove_failure_keys(const JobGraph& graph);

}  // namespace handoff
