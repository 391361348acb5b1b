#include "scheduler/core/expected_environments.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/environment.h"
#include "protocol/variable_choices.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/worker_environment.h"

namespace handoff {
namespace {

using WorkerList = std::vector<const WorkerEntry*>;

// Returns the variables that `job` does not ignore, and that have an expected value that `environment` lacks.
std::set<std::string> list_changes(const Job& job, const EnvironmentDigests& environment) {
  const GraphData& data = job.graph->get_data();
  std::set<std::string> names = EnvironmentDigests::parse_text(data.expected_environment).list_changes(environment);
  erase_ignored_variables(parse_choices(data.variable_choices), &names);
  return names;
}

// Like list_changes, but only those with a value that is neither expected nor in `accepted_text`, because the workers
// of one pool lack the values of the others.
std::set<std::string> list_replaced_variables(const Job& job, EnvironmentDigests environment,
                                              std::string_view accepted_text) {
  std::set<std::string> names = list_changes(job, environment);
  EnvironmentDigests accepted = EnvironmentDigests::parse_text(job.graph->get_data().expected_environment);
  accepted.add_workers(EnvironmentDigests::parse_text(accepted_text));
  environment.add_workers(accepted);
  const std::set<std::string> unexpected_names = environment.list_changes(accepted);
  std::erase_if(names, [&](const std::string& name) { return !unexpected_names.contains(name); });
  return names;
}

// Returns whether the changed variables `names` are empty, and otherwise fails `job`.
bool check_unchanged(State& state, Job& job, const std::set<std::string>& names) {
  if (names.empty()) return true;
  add_job_error(state, job,
                fmt::format("the kept results were made with other values of {0} than the workers for its tasks have. "
                            "Resume again with only such workers or their pool, and pass --rerun-env {0} to "
                            "recompute the results, or --ignore-env {0} to keep them",
                            fmt::join(names, ",")));
  fail_job(state, job);
  return false;
}

// Records the environment of `workers` as that of `job`. If one of them confirms it alone, the others are left out:
// they may run no task, and a later resume would require their values.
void record_confirmation(State& state, Job& job, const WorkerList& workers) {
  for (const WorkerEntry* worker : workers) {
    if (list_changes(job, EnvironmentDigests::parse_text(worker->environment)).empty())
      return record_environment(state, job, *worker);
  }
  for (const WorkerEntry* worker : workers) record_environment(state, job, *worker);
}

// Returns whether `task` fits a connected worker, and only such ones as also fit `kept_demand`.
bool needs_same_workers(const State& state, const Job& job, TaskIndex task, const Demand& kept_demand) {
  const auto has_worker = [&](bool fits_kept_demand) {
    return !list_distinct_environments(state, [&](const WorkerEntry& worker) {
              return worker.can_fit(job.get_demand(task)) && worker.can_fit(kept_demand) == fits_kept_demand;
            }).empty();
  };
  return has_worker(true) && !has_worker(false);
}

}  // namespace

bool awaits_environment(const Job& job) {
  return !job.graph->get_data().expected_environment.empty() && job.journaled.environment.empty() &&
         !job.has_confirmed_environment && !job.is_held() && job.totals.submit_error().empty();
}

std::vector<TaskIndex> list_representative_tasks(const Job& job) {
  absl::flat_hash_set<const TaskSettings*> listed_settings;
  std::vector<TaskIndex> tasks;
  for (TaskIndex task = 0; task < job.graph->get_task_count(); ++task) {
    const TaskSettings& settings = job.graph->get_settings(task);
    if ((settings.is_kept || !(settings.is_upload || settings.is_import)) && listed_settings.insert(&settings).second)
      tasks.push_back(task);
  }
  return tasks;
}

bool can_fit_any_task(const WorkerEntry& worker, const Job& job, std::span<const TaskIndex> tasks) {
  return std::ranges::any_of(tasks, [&](TaskIndex task) { return worker.can_fit(job.get_demand(task)); });
}

void ExpectedEnvironments::add_job(const Job& job) {
  if (job.graph->get_data().expected_environment.empty()) return;
  UncheckedJob unchecked{.tasks = list_representative_tasks(job), .recorded_environment = job.journaled.environment};
  // A step that has started before a restart has had its check. The first worker to reconnect must not decide again.
  absl::flat_hash_set<const TaskSettings*> started_settings;
  for (TaskIndex task = 0; task < job.graph->get_task_count(); ++task) {
    if (job.get_row(task).state == TaskState::kAssigned || job.get_row(task).has_committed())
      started_settings.insert(&job.graph->get_settings(task));
    unchecked.has_started_command |=
        job.get_row(task).attempt_count > 0 && !job.is_upload(task) && !job.graph->get_settings(task).is_import;
  }
  for (const TaskIndex task : unchecked.tasks) {
    const TaskSettings& settings = job.graph->get_settings(task);
    if (settings.is_kept) unchecked.kept_tasks.push_back(task);
    if (!settings.is_kept && !started_settings.contains(&settings)) unchecked.unstarted_tasks.push_back(task);
  }
  unchecked_jobs_.try_emplace(job.get_id(), std::move(unchecked));
}

void ExpectedEnvironments::set_accepts_any_worker(JobId id, bool accepts_any_worker) {
  if (const auto entry = unchecked_jobs_.find(id); entry != unchecked_jobs_.end())
    entry->second.accepts_any_worker = accepts_any_worker;
}

void ExpectedEnvironments::confirm_job(State& state, Job& job, UncheckedJob& unchecked) {
  const WorkerList workers = list_distinct_environments(state, [&](const WorkerEntry& worker) {
    return unchecked.accepts_any_worker || can_fit_any_task(worker, job, unchecked.tasks);
  });
  EnvironmentDigests environment = EnvironmentDigests::parse_text(job.journaled.environment);
  const bool has_record = environment.is_known();  // From a takeover, or from before a restart.
  if (!has_record && unchecked.has_started_command) {
    job.has_confirmed_environment = true;
    return;
  }
  if (!has_record) environment = merge_environments(workers);
  if (!environment.is_known()) return;
  job.has_confirmed_environment = true;
  state.worklists.changed_jobs.insert(job.get_id());
  std::set<std::string> names = list_changes(job, environment);
  if (!has_record) {
    // A worker that has made kept results may fit no task any more. It excuses a missing value, but no new one.
    const WorkerList all_workers = list_distinct_environments(state, [](const WorkerEntry&) { return true; });
    names = list_changes(job, merge_environments(all_workers));
    names.merge(list_replaced_variables(job, environment, ""));
  }
  // The commits of a job with remaining tasks record their own workers. Any other would hide a later change.
  if (check_unchanged(state, job, names) && !has_record && unchecked.unstarted_tasks.empty())
    record_confirmation(state, job, workers);
}

void ExpectedEnvironments::check_kept_tasks(State& state, Job& job, UncheckedJob& unchecked) {
  std::set<std::string> changed_names;
  std::erase_if(unchecked.kept_tasks, [&](TaskIndex kept_task) {
    const Demand demand = job.get_demand(kept_task);
    const WorkerList workers =
        list_distinct_environments(state, [&](const WorkerEntry& worker) { return worker.can_fit(demand); });
    if (workers.empty()) return false;
    std::set<std::string> names =
        list_replaced_variables(job, merge_environments(workers), unchecked.recorded_environment);
    // A kept task that --only has left out may never have run, so workers that the job does not need cannot fail it.
    const auto needs_workers = [&](TaskIndex task) { return needs_same_workers(state, job, task, demand); };
    if (!names.empty() && std::ranges::any_of(unchecked.unstarted_tasks, needs_workers)) changed_names.merge(names);
    return true;
  });
  if (!changed_names.empty()) state.worklists.changed_jobs.insert(job.get_id());
  check_unchanged(state, job, changed_names);
}

void ExpectedEnvironments::check_jobs(State& state) {
  absl::erase_if(unchecked_jobs_, [&](auto& entry) {
    UncheckedJob& unchecked = entry.second;
    Job* job = nullptr;
    const auto find_running_job = [&] {
      return (job = state.find_live_job(entry.first)) != nullptr && !job->is_held();
    };
    if (find_running_job() && !job->has_confirmed_environment) confirm_job(state, *job, unchecked);
    if (!find_running_job()) return true;
    if (!job->has_confirmed_environment) return false;
    if (unchecked.unstarted_tasks.empty()) return true;
    check_kept_tasks(state, *job, unchecked);
    return unchecked.kept_tasks.empty();
  });
}

absl::btree_set<JobId> ExpectedEnvironments::remove_waiting_jobs(const State& state, absl::btree_set<JobId> ids) const {
  for (const auto& [id, unchecked_job] : unchecked_jobs_) {
    if (const Job* job = state.find_live_job(id); job != nullptr && awaits_environment(*job)) ids.erase(id);
  }
  return ids;
}

}  // namespace handoff
