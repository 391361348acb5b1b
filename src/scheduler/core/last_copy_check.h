// Checks the deletes of last copies. It shares no code with retention.cc and replaceability.cc, whose decisions it
// checks, and reads only the graph and the journaled rows.
#pragma once

#include "scheduler/core/job.h"

namespace handoff {

// False if the job, or one that takes it over, needs `object` and cannot replace it. Each search ends after a fixed
// number of tasks, so the time is bounded by that number and their outputs.
bool may_delete_last_copy(const Job& job, ObjectIndex object);

}  // namespace handoff
