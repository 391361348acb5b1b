// Finds the absolute paths and URLs in a job that has no [external] table. It looks only at text, and decides nothing
// about a result: it tells the user that the job has not said what it reads.
#pragma once

#include <string>

#include "job/graph_data.h"
#include "job/job_keys.h"

namespace handoff {

// Returns a message with the table and the `inputs` that would declare the paths and URLs in the cells, `env`, commands
// and wrappers of `data`, in the syntax of `format`. Returns an empty string if there are none. /dev/* and the cells
// that [files] uses do not count.
std::string suggest_external_table(const GraphData& data, JobFormat format);

}  // namespace handoff
