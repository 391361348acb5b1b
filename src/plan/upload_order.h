// Orders a resumed job so that few of its kept results are on the workers at once.
#pragma once

#include <vector>

#include "job/job_graph.h"

namespace handoff {

// Returns the topological `order` with the upload of each kept result just before its first consumer. The other tasks
// are reordered only if that at least halves the peak size of the uploads.
std::vector<TaskIndex> order_kept_results(const JobGraph& graph, std::vector<TaskIndex> order);

}  // namespace handoff
