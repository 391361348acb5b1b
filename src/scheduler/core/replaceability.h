// Decides whether a job can do without the last copy of an object: a rerun must be able to produce the object again,
// and the scheduler must accept that rerun whatever bytes it writes.
#pragma once

#include <optional>
#include <vector>

#include "scheduler/core/job.h"

namespace handoff {

// Whether `task` has rerun=never and is skipped. It has read nothing, so no rollback passes through it.
inline bool has_final_skip(const Job& job, TaskIndex task) {
  return job.get_row(task).is_skipped() && !job.can_rerun(task);
}

// Returns a finished task with rerun=never that has read any of `outputs`, or something that descends from them. A
// skipped one counts only if each absent entry of its inputs may change with them.
// With `includes_saving`, one in state kSaving counts too.
std::optional<TaskIndex> find_never_descendant(const Job& job, std::vector<ObjectIndex> outputs,
                                               bool includes_saving = false);

// Whether is_replaceable can be false at any time in the job's life. Takes constant time.
inline bool may_be_irreplaceable(const Job& job, ObjectIndex object) {
  return !job.can_recompute(object) || job.tasks[job.graph->get_producer(object)].may_have_rejected_rerun;
}

// False for an output of rerun=never and for a file of [files]. Also false if a finished task with rerun=never or a
// result that --resume kept would reject other bytes from a task that has to rerun. Linear in the connected tasks.
bool is_replaceable(const Job& job, ObjectIndex object);

}  // namespace handoff
