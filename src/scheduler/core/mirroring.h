// A job that mirrors its outputs releases an irreplaceable object only once the outputs that derive from it have two
// copies. Full disks have no space for those copies, so they are made from the start.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Gives every referenced object of `job` two copies if the job would fit that way, but does not fit together with what
// it holds for reruns. Also ends Job::is_short_of_space once the copies fit again. Call after the job has changed.
void review_output_copies(State& state, Job& job);
// Gives up those copies after a stall, until the job has advanced in its serial order.
void suspend_output_copies(State& state, Job& job);

}  // namespace handoff
