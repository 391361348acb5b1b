#include "scheduler/core/aborted_tasks.h"

#include "scheduler/core/recovery.h"
#include "scheduler/core/tasks.h"

namespace handoff {

void AbortedTasks::fail_tasks(State& state) {
  absl::erase_if(causes_, [&](const auto& entry) {
    Job* job = state.find_live_job(get_job_id(entry.first));
    if (job == nullptr || job->is_held()) return true;
    const TaskIndex task = get_index(entry.first);
    TaskRow row = job->get_row(task);
    if (row.state == TaskState::kAssigned) {
      revoke_all_attempts(state, *job, task);
      return false;
    }
    if (row.state != TaskState::kPending) return true;
    ++job->exhausted_task_count;
    row.failure_count = job->graph->get_settings(task).retries + 1;  // A restart counts the exhausted tasks by this.
    fail_task(state, *job, task, row, entry.second);
    return true;
  });
}

}  // namespace handoff
