// Sums the resource usage of an array's tasks.
#pragma once

#include "protocol/client.pb.h"

namespace handoff {

// Adds the figures of other tasks of the same array to `array`.
void merge_array_usage(const pb::ArrayUsage& other, pb::ArrayUsage* array);

}  // namespace handoff
