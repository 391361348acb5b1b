// A job that mirrors its outputs releases an irreplaceable object only once the outputs that derive from it have two
// copies. Full disks have no space for those copies, so they are made from the start. They also prevent reruns, which
// may not fit beside the irreplaceable outputs of later tasks.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Gives every referenced object of `job` two copies if the job would fit that way, and its serial order exceeds the
// pool. Call after the job has changed.
void review_output_copies(State& state, Job& job);
// Gives up those copies after a stall, until the job has advanced in its serial order.
void suspend_output_copies(State& state, Job& job);

}  // namespace handoff
