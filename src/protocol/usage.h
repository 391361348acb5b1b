// Sums the resource usage of tasks by array.
#pragma once

#include "protocol/client.pb.h"

namespace handoff {

void add_task_usage(const pb::TaskUsage& task, pb::ArrayUsage* array);

}  // namespace handoff
