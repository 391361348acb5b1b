#include "scheduler/core/retry_delays.h"

#include "scheduler/core/tasks.h"

namespace handoff {

void delay_task(State& state, Job& job, TaskIndex task, TimeUs delay_us) {
  state.delayed_tasks.emplace(state.now + delay_us, job.get_key(task));
  job.tasks[task].is_delayed = true;
  ++job.delayed_task_count;
  update_readiness(state, job, task);
}

void start_retry_delay(State& state, Job& job, TaskIndex task, TaskRow* row) {
  const TimeUs delay_us = job.graph->get_settings(task).get_retry_delay_us(row->failure_count);
  if (delay_us == 0) return;
  row->retry_at_unix_s = ((state.unix_ms + 1) * kMillisecond + delay_us) / kSecond + 1;
  delay_task(state, job, task, delay_us);
}

void restore_retry_delay(State& state, Job& job, TaskIndex task) {
  const TaskRow& row = job.get_row(task);
  const TimeUs remaining_us = row.retry_at_unix_s * kSecond - state.unix_ms * kMillisecond;
  if (row.state != TaskState::kPending || row.retry_at_unix_s == 0 || remaining_us <= 0) return;
  delay_task(state, job, task,
             std::min(remaining_us, job.graph->get_settings(task).get_retry_delay_us(row.failure_count)));
}

void expire_retry_delays(State& state) {
  while (!state.delayed_tasks.empty() && state.delayed_tasks.begin()->first <= state.now) {
    const Key key = state.delayed_tasks.extract(state.delayed_tasks.begin()).value().second;
    Job& job = state.get_job(key);
    job.tasks[get_index(key)].is_delayed = false;
    --job.delayed_task_count;
    update_readiness(state, job, get_index(key));
  }
}

void forget_retry_delays(State& state, Job& job) {
  if (std::exchange(job.delayed_task_count, 0) == 0) return;
  absl::erase_if(state.delayed_tasks, [&](const auto& entry) { return get_job_id(entry.second) == job.get_id(); });
}

}  // namespace handoff
