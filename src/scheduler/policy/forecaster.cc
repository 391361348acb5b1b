#include "scheduler/policy/forecaster.h"

#include "plan/forecast.h"
#include "protocol/imports.h"
#include "scheduler/policy/problem_builder.h"

namespace handoff::policy {
namespace {

// Returns how many tasks with `demand` the workers can run at a time.
uint32_t count_concurrent_tasks(const PolicyState& state, const Demand& demand) {
  uint64_t total_count = 0;
  for (const WorkerIndex index : state.core.get_live_workers()) {
    const WorkerEntry& worker = state.core.get_worker(index);
    if (!state.workers[index].is_usable || !worker.can_fit(demand)) continue;
    uint64_t count = demand.cpus == 0 ? kMaxRunningImportCount : worker.cpus / worker.count_slots(demand);
    for (const ResourceCount& resource : demand.resources)
      count = std::min(count, worker.resources.at(resource.name) / resource.count);
    total_count += count;
  }
  return total_count;
}

// Other jobs keep the CPUs that they have, but leave this one a fair share.
uint32_t count_available_cpus(const PolicyState& state, const JobState& job) {
  uint64_t other_cpus = 0;
  for (const JobId id : state.placed_jobs)
    other_cpus += id == job.job.get_id() ? 0 : state.find_job(id)->job.assigned_cpus;
  return std::max({uint64_t{1}, state.usable_cpus / state.placed_jobs.size(),
                   state.usable_cpus - std::min(state.usable_cpus, other_cpus)});
}

ForecastProblem build_forecast_problem(PolicyState& state, const JobState& job, Forecast& forecast) {
  constexpr size_t kMaxWorkerVisitCount = 50000;
  const Job& core_job = job.job;
  const uint32_t class_count = core_job.plan->class_count;
  ForecastProblem problem = {
      .tasks = std::vector<ForecastProblem::Task>(job.tasks.size()),
      .concurrency_limits = std::vector<uint32_t>(class_count + core_job.graph->get_array_count()),
      .cpus = count_available_cpus(state, job),
      .latency_seconds = static_cast<float>(state.cluster.get_report_seconds())};
  size_t visit_count = 0;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const TaskRow& row = core_job.get_row(task);
    if (row.state > TaskState::kAssigned || core_job.is_upload(task)) continue;
    const TaskSettings& settings = core_job.graph->get_settings(task);
    const uint32_t max_concurrent = core_job.graph->get_array(settings.array).max_concurrent;
    ForecastProblem::Task& entry = problem.tasks[task] = {
        .priority = job.model.get_priority(task),
        .run_seconds = 0,
        .limit_index = max_concurrent > 0 ? class_count + settings.array : core_job.plan->task_classes[task],
        .cpus = settings.cpus};
    if (uint32_t& limit = problem.concurrency_limits[entry.limit_index]; limit == 0) {
      visit_count += state.usable_worker_count;
      limit =
          visit_count > kMaxWorkerVisitCount ? problem.cpus : count_concurrent_tasks(state, core_job.get_demand(task));
      limit = std::clamp(limit, 1U, max_concurrent > 0 ? max_concurrent : UINT32_MAX);
    }
    forecast.is_lower_bound |= !job.model.has_sample(task);
    if (job.model.has_sample(task)) {
      entry.run_seconds = static_cast<float>(job.model.get_run_seconds(task));
      // The last plan knows how long inputs take to arrive.
      if (!job.has_new_work && job.tasks[task].stage < Stage::kRunnable)
        entry.min_end_seconds = static_cast<float>(to_seconds(job.tasks[task].expected_end - forecast.made_at));
    }
    if (row.state != TaskState::kAssigned || !job.model.has_sample(task)) continue;
    const WorkerEntry& worker = state.core.get_worker(row.worker);
    const auto attempt = worker.attempts.find(core_job.get_key(task));
    if (attempt == worker.attempts.end() || attempt->second.started_at == 0) continue;
    entry.priority = std::numeric_limits<Priority>::min();
    entry.min_end_seconds = 0;
    entry.run_seconds = static_cast<float>(estimate_remaining_seconds(state, worker, attempt->first, attempt->second) *
                                           state.cluster.get_slowdown(row.worker));
  }
  return problem;
}

void complete_forecast(const JobGraph& graph, const JobPlan& plan, ForecastProblem problem, Forecast& forecast) {
  forecast.task_seconds = forecast_end_seconds(plan, std::move(problem));
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (forecast.task_seconds[task] == 0) continue;
    float& seconds = forecast.array_seconds[graph.get_array(graph.get_settings(task).array).name];
    seconds = std::max(seconds, forecast.task_seconds[task]);
    forecast.job_seconds = std::max(forecast.job_seconds, seconds);
  }
}

}  // namespace

void start_forecast(PolicyState& state) {
  constexpr TimeUs kPausePerTaskUs = 25;
  const auto& ids = state.placed_jobs;
  if (state.is_forecasting || ids.empty() || state.usable_cpus == 0) return;
  const auto next = ids.upper_bound(state.last_forecast_job);
  const JobId id = state.last_forecast_job = next == ids.end() ? *ids.begin() : *next;
  JobState& job = *state.find_job(id);
  const TimeUs now = state.core.get_time();
  if (!job.model.has_any_sample() || now < job.next_forecast_at) return;
  job.next_forecast_at = now + std::max(std::clamp((now - job.started_at) / 64, kSecond, 60 * kSecond),
                                        kPausePerTaskUs * std::ssize(job.tasks));
  auto forecast = std::make_shared<Forecast>(Forecast{.made_at = now});
  auto problem = std::make_shared<ForecastProblem>(build_forecast_problem(state, job, *forecast));
  state.is_forecasting = true;
  state.commands.run_in_background({[=, graph = job.job.graph, plan = job.job.plan] {
                                      complete_forecast(*graph, *plan, std::move(*problem), *forecast);
                                    },
                                    [=, &state] {
                                      state.is_forecasting = false;
                                      if (JobState* live_job = state.find_job(id))
                                        live_job->forecast = std::move(*forecast);
                                    }});
}

void add_etas(const PolicyState& state, const JobState& job, pb::JobStatus* status) {
  if (state.usable_cpus == 0) return;
  const double age_seconds = to_seconds(state.core.get_time() - job.forecast.made_at);
  status->set_eta_seconds(std::max(0.0, job.forecast.job_seconds - age_seconds));
  status->set_is_eta_lower_bound(job.forecast.is_lower_bound);
  for (pb::ArrayStatus& array : *status->mutable_arrays()) {
    const auto entry = job.forecast.array_seconds.find(array.name());
    if (entry != job.forecast.array_seconds.end() && array.finished() > 0)
      array.set_eta_seconds(std::max(0.0, entry->second - age_seconds));
  }
}

}  // namespace handoff::policy
