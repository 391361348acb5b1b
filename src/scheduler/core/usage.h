// What the attempts of a job have used, for `handoff usage`.
#pragma once

#include "scheduler/core/job.h"

namespace handoff {

// Stores the figures of `report` in `row`.
void record_usage(const Job& job, const pb::AttemptFinished& report, TaskRow* row);
// These require the job's graph. The first leaves out the task's name and state.
void build_task_usage(const Job& job, TaskIndex task, pb::TaskUsage* usage);
// Appends the sums by array of the tasks from `first_task` on, within a bound on the work. Returns the first task that
// it has left out, or the task count.
TaskIndex sum_usage_page(const Job& job, TaskIndex first_task,
                         google::protobuf::RepeatedPtrField<pb::ArrayUsage>* arrays);
void build_usage_record(const Job& job, uint32_t max_array_count, pb::UsageRecord* record);

}  // namespace handoff
