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

// Returns whether `environment` is the one that `job` expects, and otherwise fails the job.
bool check_environment(State& state, Job& job, const EnvironmentDigests& environment) {
  const GraphData& data = job.graph->get_data();
  std::set<std::string> names = EnvironmentDigests::parse_text(data.expected_environment).list_changes(environment);
  erase_ignored_variables(parse_choices(data.variable_choices), &names);
  if (names.empty()) return true;
  add_job_error(state, job,
                fmt::format("the kept results were made with other values of {0} than the workers for its tasks have. "
                            "Resume again with only such workers or their pool, and pass --rerun-env {0} to "
                            "recompute the results, or --ignore-env {0} to keep them",
                            fmt::join(names, ",")));
  fail_job(state, job);
  return false;
}

}  // namespace

bool awaits_environment(const Job& job) {
  return !job.graph->get_data().expected_environment.empty() && job.journaled.environment.empty() && !job.is_held() &&
         job.totals.submit_error().empty();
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
  if (!job.graph->get_data().expected_environment.empty())
    unchecked_jobs_.try_emplace(job.get_id(), UncheckedJob{list_representative_tasks(job)});
}

void ExpectedEnvironments::set_accepts_any_worker(JobId id, bool accepts_any_worker) {
  if (const auto entry = unchecked_jobs_.find(id); entry != unchecked_jobs_.end())
    entry->second.accepts_any_worker = accepts_any_worker;
}

void ExpectedEnvironments::check_jobs(State& state) {
  absl::erase_if(unchecked_jobs_, [&](const auto& entry) {
    const JobId id = entry.first;
    Job* job = state.find_live_job(id);
    if (job == nullptr || job->is_held()) return true;
    const std::vector<const WorkerEntry*> workers = list_distinct_environments(state, [&](const WorkerEntry& worker) {
      return entry.second.accepts_any_worker || can_fit_any_task(worker, *job, entry.second.tasks);
    });
    EnvironmentDigests environment = EnvironmentDigests::parse_text(job->journaled.environment);
    const bool has_record = environment.is_known();  // From a takeover, or from before a restart.
    if (!has_record) environment = merge_environments(workers);
    if (!environment.is_known()) return false;
    if (check_environment(state, *job, environment) && !has_record) {
      for (const WorkerEntry* worker : workers) record_environment(state, *job, *worker);
    }
    state.worklists.changed_jobs.insert(id);
    return true;
  });
}

absl::btree_set<JobId> ExpectedEnvironments::remove_waiting_jobs(const State& state, absl::btree_set<JobId> ids) const {
  for (const auto& [id, unchecked_job] : unchecked_jobs_) {
    if (const Job* job = state.find_live_job(id); job != nullptr && awaits_environment(*job)) ids.erase(id);
  }
  return ids;
}

}  // namespace handoff
