#include "scheduler/policy/planner.h"

#include "scheduler/policy/queues.h"

namespace handoff::policy {
namespace {

// The bounds on the number of plans during the time that one plan covers.
constexpr double kMinPlanCount = 12;
constexpr double kMaxPlanCount = 1000;
constexpr double kFirstPauseSeconds = 0.002;
constexpr double kPauseFactor = 3;
// Planning takes at most about half of a core.
constexpr double kPausePerWorkUs = 0.02;
// The first estimates are guesses, so a plan is trusted for at most this many times its job's age.
constexpr double kMaxAgeFactor = 4;
// A plan that saves a smaller share of the cost consumes credit and lengthens the pause.
constexpr double kMinGain = 0.04;
// A smaller gain counts as none.
constexpr double kNoiseGain = 0.005;
constexpr double kMaxBackoffSeconds = 0.5;
// The minimum pause between two plans for one worker, as a share of the sum of the problem's run times. With 2,000
// tasks, it is 0.3 times their mean run time. The second share holds while a worker is starving.
constexpr double kPauseShare = 1.5e-4;
constexpr double kStarvingPauseShare = 1.5e-5;
// The pause of a job that makes no progress, as a share of the time since it last did.
constexpr double kStalledPauseShare = 0.25;
constexpr double kMaxStalledPauseSeconds = 60;
// In units of Placement::work_count.
constexpr double kCreditPerWork = 60;
constexpr double kCreditPerSecond = 1e5;
constexpr double kMaxCredit = 5e6;

std::tuple<uint64_t, uint32_t, double> get_progress(const PolicyState& state, const JobState& job) {
  return {job.job.counts.attempt_count, state.usable_worker_count, state.usable_capacity_bytes};
}

// Tasks of a class without a sample count as taking no time, because their estimates are guesses.
double sum_run_seconds(const JobState& job, std::span<const TaskIndex> tasks) {
  double seconds = 0;
  for (const TaskIndex task : tasks) seconds += job.model.has_sample(task) ? job.model.get_run_seconds(task) : 0;
  return seconds;
}

}  // namespace

// Urgent plans that gain little may take time in proportion to the scheduler's other work, and a little in any case.
double Planner::count_earned_credit() const {
  return kCreditPerWork * static_cast<double>(state_.core.get_metrics().get_work_count()) +
         kCreditPerSecond * to_seconds(state_.core.get_time() - state_.core.get_start_time()) + kMaxCredit;
}

// A plan of many tasks has new information only once some have ended. Earlier plans would move tasks back and forth.
double Planner::get_min_pause_seconds(const JobState& job) const {
  const auto entry = paces_.find(job.job.get_id());
  if (entry == paces_.end()) return 0;
  const Pace& pace = entry->second;
  const double seconds = (state_.has_starving_worker() ? kStarvingPauseShare : kPauseShare) * pace.task_seconds;
  if (job.job.assigned_cpus > 0 || job.has_new_work || pace.progress != get_progress(state_, job)) return seconds;
  return std::max(
      seconds, std::min(kStalledPauseShare * to_seconds(job.planned_at - pace.progressed_at), kMaxStalledPauseSeconds));
}

// Plans are periodic. While credit remains, new work or an idle worker beside queued tasks triggers one earlier. The
// pause between those grows with each plan whose gain is below kMinGain.
bool Planner::is_due(const JobState& job) const {
  if (job.partition_count > 0) return false;
  const TimeUs age_us = state_.core.get_time() - job.planned_at;
  if (to_seconds(age_us) < get_min_pause_seconds(job)) return false;
  // Claims balance the load while they last, so plans that gain nothing back off exponentially until then.
  const double backoff_seconds = std::min({to_seconds(job.planned_at - std::max(job.improved_at, job.started_at)),
                                           job.unclaimed_seconds / 2, kMaxBackoffSeconds});
  if (to_seconds(age_us) < backoff_seconds && !state_.has_starving_worker()) return false;
  if (!job.has_empty_problem && to_seconds(age_us) * kMinPlanCount >= job.plan_seconds) return true;
  if (count_earned_credit() < spent_work_count_) return false;
  const double pause_seconds =
      std::min(kFirstPauseSeconds, job.plan_seconds / kMaxPlanCount) * std::pow(kPauseFactor, job.low_gain_plan_count) +
      job.plan_seconds / kMaxPlanCount;
  return job.has_new_work ||
         (!state_.idle_workers.empty() && state_.queued_slots > 0 && to_seconds(age_us) >= pause_seconds);
}

void Planner::start_plan() {
  constexpr size_t kMaxJobCount = 8;
  const auto& ids = state_.placed_jobs;
  // A saturated event loop has no time for plans.
  const uint64_t first_count = state_.core.get_metrics().get_work_count();
  if (first_count - std::exchange(last_work_count_, first_count) > 2 * state_.core.get_options().work_budget) return;
  if (active_plan_ || state_.core.get_time() < next_plan_at_ || state_.usable_worker_count < 2) return;
  JobState* job = nullptr;
  for (size_t count = std::min(ids.size(), kMaxJobCount); count > 0 && job == nullptr; --count) {
    const auto next = ids.upper_bound(last_job_);
    last_job_ = next == ids.end() ? *ids.begin() : *next;
    if (JobState* candidate = state_.find_job(last_job_); is_due(*candidate)) job = candidate;
  }
  if (job == nullptr) return;
  job->planned_at = state_.core.get_time();
  if (std::exchange(job->has_new_work, false)) job->low_gain_plan_count = 0;
  job->has_empty_problem = true;
  Pace& pace = paces_[last_job_];
  if (std::exchange(pace.progress, get_progress(state_, *job)) != get_progress(state_, *job))
    pace.progressed_at = job->planned_at;
  active_plan_ = std::make_unique<ActivePlan>(ActivePlan{.job = job, .started_at = job->planned_at});
  active_plan_->build_slice = start_problem_build(state_, *job, active_plan_->keys);
  spent_work_count_ += kCreditPerWork * static_cast<double>(state_.core.get_metrics().get_work_count() - first_count);
}

void Planner::cancel_plan(JobId id) {
  paces_.erase(id);
  if (active_plan_ && id == last_job_) active_plan_->job = nullptr;
}

bool Planner::continue_plan() {
  if (!active_plan_ || !active_plan_->build_slice) return false;
  JobState* job = active_plan_->job;
  if (job == nullptr) return active_plan_.reset(), false;
  const uint64_t first_count = state_.core.get_metrics().get_work_count();
  std::optional<PlacementProblem> result = active_plan_->build_slice();
  // The planner's own work earns no credit.
  spent_work_count_ += kCreditPerWork * static_cast<double>(state_.core.get_metrics().get_work_count() - first_count);
  if (!result) return true;
  active_plan_->build_slice = nullptr;
  job->unclaimed_seconds = result->unclaimed_seconds;
  job->has_empty_problem &= result->tasks.empty();
  auto problem = std::make_shared<PlacementProblem>(std::move(*result));
  auto placement = std::make_shared<Placement>();
  state_.commands.run_in_background(
      {[=, seed = ++state_.random_count] {
         if (!problem->tasks.empty()) *placement = improve_placement(std::move(*problem), seed);
       },
       [=, this] { state_.background_results.emplace_back([=, this] { finish_plan(*placement); }); }});
  return false;
}

void Planner::finish_plan(const Placement& placement) {
  if (placement.gain < kMinGain) {
    spent_work_count_ =
        std::max(spent_work_count_, count_earned_credit() - kMaxCredit) + static_cast<double>(placement.work_count);
  }
  next_plan_at_ = active_plan_->started_at + kMillisecond +
                  static_cast<TimeUs>(kPausePerWorkUs * static_cast<double>(placement.work_count));
  if (JobState* job = active_plan_->job) apply_placement(*job, active_plan_->keys, placement);
  active_plan_.reset();
}

void Planner::apply_placement(JobState& job, const ProblemKeys& keys, const Placement& placement) {
  uint64_t move_count = 0;
  for (size_t index = 0; index < keys.tasks.size(); ++index) {
    const TaskIndex task = keys.tasks[index];
    TaskPlacement& entry = job.tasks[task];
    entry.expected_end = job.planned_at + to_microseconds(placement.finish_seconds[index]);
    const WorkerIndex home = keys.workers[placement.workers[index]];
    if (home == keys.homes[index] || entry.home != keys.homes[index] || !state_.workers[home].is_usable ||
        job.job.get_row(task).state != TaskState::kPending)
      continue;
    entry.has_left_part = true;
    entry.is_planned = job.job.tasks[task].is_ready;
    move_task(state_, job, task, home);
    ++move_count;
  }
  for (size_t index = 0; index < placement.link_shares.size(); ++index)
    state_.workers[keys.workers[index]].link_share = placement.link_shares[index];
  state_.commands.count_moved_tasks(move_count);
  job.low_gain_plan_count = placement.gain >= kMinGain ? 0 : job.low_gain_plan_count + 1;
  if (placement.gain >= kNoiseGain) job.improved_at = job.planned_at;
  if (keys.tasks.empty()) return;
  // It takes several plans to cover a job whose problem leaves out workers.
  const double share =
      std::min(1.0, static_cast<double>(keys.workers.size()) / static_cast<double>(job.homes.size() + 1));
  job.plan_seconds =
      share * std::min<double>(placement.end_seconds, kMaxAgeFactor * to_seconds(job.planned_at - job.started_at));
  paces_[job.job.get_id()].task_seconds = share * sum_run_seconds(job, keys.tasks);
}

}  // namespace handoff::policy
