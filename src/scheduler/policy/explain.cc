#include "scheduler/policy/explain.h"

#include "base/units.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

std::string format_seconds(double seconds) { return format_duration(to_microseconds(seconds)); }

std::string describe_worker(const PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex index) {
  const WorkerEntry& worker = state.core.get_worker(index);
  return fmt::format("worker {} lacks {} of its inputs, downloads {}/s, and needs {:.1f} times the typical run time",
                     worker.get_name(), format_size(count_absent_bytes(job.job, task, worker)),
                     format_size(static_cast<uint64_t>(state.cluster.get_link_rate(index))),
                     state.cluster.get_slowdown(index));
}

std::string describe_placement(const PolicyState& state, const JobState& job, TaskIndex task) {
  const TaskPlacement& entry = job.tasks[task];
  const WorkerIndex home = state.get_home(job, task);
  switch (entry.stage) {
    case Stage::kShared:
      return "its inputs are ready, and it waits for a worker with a free slot and disk space";
    case Stage::kNotAdmitted:
      return "the disks are nearly full, and it leaves the free space to tasks that come earlier";
    case Stage::kThrottled:
      return fmt::format("its array runs max_concurrent={} tasks already",
                         job.job.graph->get_array(job.job.graph->get_settings(task).array).max_concurrent);
    default:
      if (home == kNone || job.job.get_row(task).state > TaskState::kAssigned) return {};
  }
  const WorkerEntry& worker = state.core.get_worker(home);
  std::string text = fmt::format(
      "it is placed on worker {}, {}. Its expected run time is {}, and the longest path from its start takes {}",
      worker.get_name(),
      entry.has_left_part ? "where it was expected to finish sooner than on the planned worker"
                          : "with the tasks that it exchanges data with",
      format_seconds(job.model.get_run_seconds(task)), format_seconds(job.model.get_bottom_level(task)));
  if (entry.stage != Stage::kFetching && entry.stage != Stage::kRunnable) return text;
  const uint64_t needed_bytes =
      count_absent_bytes(job.job, task, worker) + get_reservation_bytes(job.job, task, worker);
  if (needed_bytes > worker.get_free_bytes()) {
    text += fmt::format(". It waits for disk space: {} of {} are in use, and ", format_size(worker.used_bytes),
                        format_size(worker.capacity_bytes));
  } else {
    text += entry.stage == Stage::kFetching ? ". It waits for downloads: " : ". It waits for a slot: ";
  }
  text += describe_worker(state, job, task, home);
  const auto other = std::ranges::find_if(state.idle_workers, [&](const IdleOrder& order) {
    return std::get<2>(order) != home && state.core.get_worker(std::get<2>(order)).can_fit(job.job.get_demand(task));
  });
  return text + (other == state.idle_workers.end()
                     ? ". No other worker is idle"
                     : ". The idle " + describe_worker(state, job, task, std::get<2>(*other)));
}

}  // namespace

std::string explain_placement(const PolicyState& state, const JobState& job, TaskIndex task) {
  std::string text = describe_placement(state, job, task);
  if (job.job.tasks[task].is_exclusive && !text.empty())
    text += ". It needs a worker to itself, because one more lost worker would fail it";
  const Forecast& forecast = job.forecast;
  if (forecast.task_seconds.empty() || !job.model.has_sample(task) ||
      job.job.get_row(task).state > TaskState::kAssigned)
    return text;
  const double seconds = forecast.task_seconds[task] - to_seconds(state.core.get_time() - forecast.made_at);
  if (seconds <= 0) return text;
  return fmt::format("{}{} should finish in about {}", text, text.empty() ? "it" : ". It", format_seconds(seconds));
}

}  // namespace handoff::policy
