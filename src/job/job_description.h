// The summary of a job that `handoff validate` prints.
#pragma once

#include <string>

#include "job/job_graph.h"

namespace handoff {

// The size of each array and the sandbox of its task with the most inputs. Both end with a newline.
std::string describe_job(const JobGraph& graph);
std::string describe_job_as_json(const JobGraph& graph);

}  // namespace handoff
