// What the attempts of a job have used, for `handoff usage`.
#pragma once

#include "scheduler/core/job.h"

namespace handoff {

// Stores the figures of `report` in `row`.
void record_usage(const Job& job, const pb::AttemptFinished& report, TaskRow* row);
// These require the job's graph. The first leaves out the task's name and state.
void build_task_usage(const Job& job, TaskIndex task, pb::TaskUsage* usage);
void build_usage_record(const Job& job, uint32_t max_array_count, pb::UsageRecord* record);

}  // namespace handoff
