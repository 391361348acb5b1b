// Keeps a resume from replacing a complete result with one that lacks an optional input, and from mixing the two.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "client/resume_plan.h"

namespace handoff {

// Returns `graph`, in which these tasks and all their ancestors require their optional inputs: the producer of each
// intact result that the job writes again or reads, and each task that descends from a kept result whose ancestors have
// optional inputs. `graph` has the tasks and inputs of the plan's graph.
absl::StatusOr<std::shared_ptr<const JobGraph>> protect_complete_results(std::shared_ptr<const JobGraph> graph,
                                                                         const ResumePlan& plan);

}  // namespace handoff
