#include "scheduler/policy/replication.h"

#include "base/units.h"
#include "scheduler/policy/copy_choice.h"
#include "scheduler/policy/fetch_requests.h"

namespace handoff::policy {

void Replicator::handle_commit(JobState& job, TaskIndex task) {
  const std::optional<double> hazard = assess_outputs(state_, job, task);
  if (hazard) *hazard > 0 ? await_hazard(job, task, *hazard) : queue_review(job, task);
}

void Replicator::handle_removed_copy(JobState& job, ObjectIndex object) {
  if (job.job.objects[object].reference_count > 0 && job.job.objects[object].present_count > 0)
    queue_review(job, job.job.graph->get_producer(object));
}

void Replicator::handle_finished_download(JobState& job, ObjectIndex object) {
  if (requested_targets_.contains(job.job.get_key(object))) queue_review(job, job.job.graph->get_producer(object));
}

void Replicator::queue_review(JobState& job, TaskIndex task) {
  OutputRisk& risk = job.risks[task];
  if (!std::exchange(risk.is_queued, true)) reviews_.emplace(-risk.value, job.job.get_key(task));
}

void Replicator::schedule_review(JobState& job, TaskIndex task, TimeUs delay_us) {
  if (!std::exchange(job.risks[task].has_timer, true))
    timed_reviews_.emplace(state_.core.get_time() + delay_us, job.job.get_key(task));
}

void Replicator::review_task(JobState& job, TaskIndex task) {
  const CopyChoice choice = choose_copies(state_, job, task, [&](Key object) {
    const auto entry = requested_targets_.find(object);
    if (entry == requested_targets_.end()) return kNone;
    if (state_.workers[entry->second].requests.contains(object)) return entry->second;
    requested_targets_.erase(entry);
    return kNone;
  });
  state_.commands.count_lookups(1 + job.job.graph->get_output_count(task) / 2);
  if (!choice.has_needed_output) return;
  OutputRisk& risk = job.risks[task];
  // On a busy link, a copy with its producer's priority waits behind the inputs of all earlier tasks. From this
  // OutputRisk::value on, it goes before them.
  constexpr double kMinUrgentValue = 100;
  constexpr Priority kUrgentOffset = -kPrefetchOffset;
  const Priority priority =
      risk.value > kMinUrgentValue ? kUrgentOffset + job.job.get_rank(task) : job.model.get_priority(task);
  for (const auto& [object, target] : choice.copies) {
    request_fetch(state_, job.job, object, target, priority, kNone);
    requested_targets_[job.job.get_key(object)] = target;
  }
  for (const ObjectIndex object : choice.stranded_objects)
    store_queues_[{job.job.objects[object].holders.front(), job.job.get_id()}].emplace(-risk.value, object);

  const double age_seconds = to_seconds(state_.core.get_time() - job.started_at) - risk.committed_seconds;
  if (age_seconds < to_seconds(kResultWaitUs) &&
      std::ranges::any_of(job.job.get_outputs(task),
                          [&](ObjectIndex output) { return job.job.is_pending_result(output); })) {
    schedule_review(job, task, kResultWaitUs - to_microseconds(age_seconds));
  } else if (choice.should_retry || !choice.copies.empty()) {
    // A request is dropped if its target lacks the space by its turn.
    const double max_seconds = state_.risk.has_ending_worker() ? 30 : 600;
    schedule_review(job, task, to_microseconds(std::clamp(age_seconds / 8, 2.0, max_seconds)));
  }
  await_hazard(job, task, choice.next_hazard);
}

void Replicator::await_hazard(JobState& job, TaskIndex task, double further_hazard) {
  // The rates and the job's slack change, so every needed output is reviewed again after this hazard.
  constexpr double kMaxHazard = 0.1;
  OutputRisk& risk = job.risks[task];
  // The margin keeps rounding from repeating the review at once.
  const double hazard = state_.risk.get_cumulative_hazard();
  const auto due_hazard = static_cast<float>(hazard * (1 + 1e-6) + 1.05 * std::min(further_hazard, kMaxHazard));
  if (risk.due_hazard > hazard && risk.due_hazard <= due_hazard) return;
  hazard_heap_.emplace_back(risk.due_hazard = due_hazard, job.job.get_key(task));
  std::ranges::push_heap(hazard_heap_, std::greater());
}

void Replicator::queue_due_reviews(const WorkBudget& budget) {
  for (;
       !hazard_heap_.empty() && hazard_heap_.front().first <= state_.risk.get_cumulative_hazard() && !budget.is_spent();
       hazard_heap_.pop_back()) {
    const auto [due_hazard, key] = hazard_heap_.front();
    std::ranges::pop_heap(hazard_heap_, std::greater());
    state_.commands.count_lookups(1);
    JobState* job = state_.find_job(get_job_id(key));
    if (job != nullptr && job->risks[get_index(key)].due_hazard == due_hazard) queue_review(*job, get_index(key));
  }
  while (!timed_reviews_.empty() && timed_reviews_.begin()->first <= state_.core.get_time() && !budget.is_spent()) {
    const Key key = timed_reviews_.extract(timed_reviews_.begin()).value().second;
    state_.commands.count_lookups(1);
    if (JobState* job = state_.find_job(get_job_id(key))) {
      job->risks[get_index(key)].has_timer = false;
      queue_review(*job, get_index(key));
    }
  }
}

void Replicator::queue_ending_workers(const WorkBudget& budget) {
  for (; !ending_workers_.empty() && !budget.is_spent(); ending_workers_.pop_back()) {
    const WorkerEntry& worker = state_.core.get_worker(ending_workers_.back());
    state_.commands.count_lookups(worker.replicas.size());
    for (const auto& [key, replica] : worker.replicas) {
      JobState& job = state_.get_job(key);
      queue_review(job, job.job.graph->get_producer(get_index(key)));
    }
  }
}

// The core writes in the order of the commands. It gets only a few at a time, so that a later object of a higher value
// does not wait behind a backlog that a slow store may never clear.
void Replicator::feed_store_queues(const WorkBudget& budget) {
  constexpr size_t kMaxWaitingCount = 32;
  for (auto entry = store_queues_.begin(); entry != store_queues_.end() && !budget.is_spent();) {
    const auto [worker, id] = entry->first;
    auto& objects = entry->second;
    const JobState* job = state_.find_job(id);
    for (size_t count = 0;
         job != nullptr && !objects.empty() && count < 4 * kMaxWaitingCount &&
         job->job.storage.get_queue(StorageKind::kCopy, worker).waiting_indexes.size() < kMaxWaitingCount;
         ++count) {
      state_.commands.count_lookups(2);
      state_.commands.store_object(job->job.get_key(objects.extract(objects.begin()).value().second));
    }
    entry = job == nullptr || objects.empty() ? store_queues_.erase(entry) : std::next(entry);
  }
}

// Most objects are deleted long before their next review.
void Replicator::prune_hazard_heap() {
  if (hazard_heap_.size() < 2 * pruned_size_ + 4096) return;
  const auto is_unneeded = [&](Key object) {
    const JobState* job = state_.find_job(get_job_id(object));
    return job == nullptr || job->job.objects[get_index(object)].reference_count == 0;
  };
  std::erase_if(hazard_heap_, [&](const auto& entry) {
    JobState* job = state_.find_job(get_job_id(entry.second));
    const TaskIndex task = get_index(entry.second);
    if (job == nullptr || job->risks[task].due_hazard != entry.first) return true;
    if (!std::ranges::all_of(job->job.get_outputs(task),
                             [&](ObjectIndex output) { return is_unneeded(job->job.get_key(output)); }))
      return false;
    job->risks[task].due_hazard = 0;
    return true;
  });
  std::ranges::make_heap(hazard_heap_, std::greater());
  pruned_size_ = hazard_heap_.size();
  absl::erase_if(requested_targets_, [&](const auto& entry) { return is_unneeded(entry.first); });
}

void Replicator::handle_tick(double seconds) {
  constexpr TimeUs kDeadlineReviewIntervalUs = 500 * kMillisecond;
  const TimeUs now = state_.core.get_time();
  campaign_seconds_ = state_.jobs.empty() ? 0 : campaign_seconds_ + seconds;
  if (!state_.jobs.empty() && now >= next_deadline_review_at_) {
    next_deadline_review_at_ = now + kDeadlineReviewIntervalUs;
    std::ranges::copy(state_.risk.review_deadlines(), std::back_inserter(ending_workers_));
  }
  state_.risk.advance_time(seconds, campaign_seconds_ + state_.get_horizon_seconds());
  prune_hazard_heap();
  has_due_work_ = true;
}

bool Replicator::request_copies(const WorkBudget& budget) {
  if (!has_due_work_) return false;
  feed_store_queues(budget);
  queue_due_reviews(budget);
  queue_ending_workers(budget);
  while (!reviews_.empty() && !budget.is_spent()) {
    const Key key = reviews_.extract(reviews_.begin()).value().second;
    if (JobState* job = state_.find_job(get_job_id(key))) {
      job->risks[get_index(key)].is_queued = false;
      review_task(*job, get_index(key));
    }
  }
  return has_due_work_ = budget.is_spent();
}

std::string describe_deadline_risk(const PolicyState& state, const JobState& job) {
  if (!state.risk.do_workers_end_together() || job.job.has_store() || job.job.counts.open_task_count == 0 ||
      job.job.plan->task_consumers.values.empty())
    return "";
  const double lifetime_seconds = state.get_lifetime_seconds(state.risk.get_last_worker());
  const Forecast& forecast = job.forecast;
  if (!forecast.task_seconds.empty() && !forecast.is_lower_bound &&
      forecast.job_seconds - to_seconds(state.core.get_time() - forecast.made_at) < lifetime_seconds)
    return "";
  return fmt::format(
      "all workers reach their time limits within {}, and the job has no store: unless it finishes or another worker "
      "joins before then, its intermediate outputs are lost and their tasks run again. Set `store` in the job, or "
      "start "
      "the next workers earlier",
      format_duration(to_microseconds(std::max(0.0, std::min(lifetime_seconds, 1e9)))));
}

}  // namespace handoff::policy
