#include "plan/forecast.h"

#include <algorithm>
#include <queue>

namespace handoff {

std::vector<float> forecast_end_seconds(const JobPlan& plan, ForecastProblem problem) {
  using ReadyTask = std::pair<int64_t, TaskIndex>;
  using ReadyQueue = std::priority_queue<ReadyTask, std::vector<ReadyTask>, std::greater<>>;
  using Event = std::tuple<float, bool, TaskIndex>;  // The flag tells the arrival of its outputs from its exit.
  const std::span<const ForecastProblem::Task> tasks = problem.tasks;
  const auto is_open = [&](TaskIndex task) { return tasks[task].run_seconds >= 0; };
  std::vector<uint32_t> producer_counts(tasks.size());
  ReadyQueue ready_tasks;
  for (const TaskIndex task : plan.task_order | std::views::filter(is_open)) {
    if (producer_counts[task] == 0) ready_tasks.emplace(tasks[task].priority, task);
    for (const TaskIndex consumer : plan.task_consumers[task]) ++producer_counts[consumer];
  }
  std::vector<float> end_seconds(tasks.size());
  std::vector<ReadyQueue> limited_tasks(problem.concurrency_limits.size());
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events;
  int64_t free_cpus = problem.cpus;
  for (float now = 0;;) {
    for (; !ready_tasks.empty() && free_cpus > 0; ready_tasks.pop()) {
      const TaskIndex task = ready_tasks.top().second;
      const ForecastProblem::Task& entry = tasks[task];
      if (problem.concurrency_limits[entry.limit_index] == 0) {
        limited_tasks[entry.limit_index].push(ready_tasks.top());
        continue;
      }
      --problem.concurrency_limits[entry.limit_index];
      free_cpus -= entry.cpus;
      end_seconds[task] = std::max(now + entry.run_seconds + problem.latency_seconds, entry.min_end_seconds);
      events.emplace(now + entry.run_seconds, false, task);
      events.emplace(end_seconds[task], true, task);
    }
    if (events.empty()) return end_seconds;
    const auto [seconds, has_outputs, task] = events.top();
    events.pop();
    now = seconds;
    if (has_outputs) {
      for (const TaskIndex consumer : plan.task_consumers[task]) {
        if (--producer_counts[consumer] == 0 && is_open(consumer))
          ready_tasks.emplace(tasks[consumer].priority, consumer);
      }
      continue;
    }
    free_cpus += tasks[task].cpus;
    ++problem.concurrency_limits[tasks[task].limit_index];
    if (ReadyQueue& queue = limited_tasks[tasks[task].limit_index]; !queue.empty()) {
      ready_tasks.push(queue.top());
      queue.pop();
    }
  }
}

}  // namespace handoff
