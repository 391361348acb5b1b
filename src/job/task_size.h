// The size of the message that assigns a task to a worker.
#pragma once

#include <optional>
#include <string>

#include "job/job_graph.h"

namespace handoff {

struct OversizedTask {
  TaskIndex task = 0;
  std::string message;
};

// Returns the first task whose assignment may exceed kMaxTaskBytes.
std::optional<OversizedTask> find_oversized_task(const JobGraph& graph);
// Returns the first task whose arguments and variables the kernel would refuse. Stored graphs may have one.
std::optional<OversizedTask> find_unexecutable_task(const JobGraph& graph);

}  // namespace handoff
