// Finds the absolute paths and URLs in a job that has no [external] table. It looks only at text, and decides nothing
// about a result: it tells the user that the job has not said what it reads.
#pragma once

#include <string>

#include "job/job_graph.h"
#include "job/job_keys.h"

namespace handoff {

// Returns a message with the table and the `inputs` that would declare the paths and URLs in the cells, `env`, commands
// and wrappers of `graph`, in the syntax of `format`. Returns an empty string if there are none. /dev/* does not count,
// and neither does a cell that [files] uses, in the steps that descend from that entry.
std::string suggest_external_table(const JobGraph& graph, JobFormat format);

}  // namespace handoff
