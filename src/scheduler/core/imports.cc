#include "scheduler/core/imports.h"

#include "base/units.h"
#include "protocol/attempt_exit.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/retry_delays.h"
#include "scheduler/core/storage_orders.h"
#include "storage/url.h"

namespace handoff {

std::optional<pb::AttemptFinished> reject_changed_import(const Job& job, TaskIndex task,
                                                         const pb::AttemptFinished& report) {
  if (!job.graph->get_settings(task).is_import || report.outputs_size() != 1 || !changes_outputs(job, task, report))
    return std::nullopt;
  pb::AttemptFinished failure = report;
  failure.clear_outputs();
  failure.mutable_exit()->set_outcome(pb::OUTCOME_SOURCE_CHANGED);
  failure.mutable_exit()->set_message(
      fmt::format("{}: it has other bytes than at its first import, although its version is the same",
                  describe_url(job.graph->find_import_source(task)->location())));
  return failure;
}

void delay_after_outage(State& state, Job& job, TaskIndex task, const WorkerEntry& worker,
                        const pb::AttemptExit& exit) {
  StorageFailures& failures = job.storage.source_outages[task];
  add_failure(state, failures, describe_exit(exit));
  // One outage is no reason to leave the worker that has the task's data. Several may be that worker's alone.
  if (failures.count > 1) job.tasks[task].failed_worker = worker.index;
  delay_task(state, job, task, failures.retry_at - state.now);
}

const StorageFailures* find_source_outage(const Job& job, TaskIndex task) {
  const auto entry = job.storage.source_outages.find(task);
  return entry != job.storage.source_outages.end() && is_open(job.get_row(task).state) ? &entry->second : nullptr;
}

uint32_t count_delays_for_outages(const Job& job) {
  return std::ranges::count_if(job.storage.source_outages | std::views::keys,
                               [&](TaskIndex task) { return job.tasks[task].is_delayed; });
}

std::string describe_source_outages(const State& state, const Job& job) {
  auto tasks = job.storage.source_outages | std::views::keys |
               std::views::filter([&](TaskIndex task) { return find_source_outage(job, task) != nullptr; });
  if (tasks.empty()) return "";
  const StorageFailures& failures = *find_source_outage(job, tasks.front());
  return fmt::format("{} tasks cannot reach their sources and keep trying, task {} for {}: {}",
                     std::ranges::distance(tasks), job.graph->get_task_name(tasks.front()),
                     format_duration(state.now - failures.first_at), failures.message);
}

}  // namespace handoff
