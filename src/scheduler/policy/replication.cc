#include "scheduler/policy/replication.h"

#include "scheduler/policy/fetch_requests.h"

namespace handoff::policy {
namespace {

// Returns the time that a worker would spend on rerunning `task` and the ancestors whose outputs are gone by then.
double estimate_recompute_seconds(const PolicyState& state, const JobState& job, TaskIndex task) {
  const double cpus_per_worker = static_cast<double>(state.usable_cpus + 1) / (state.usable_worker_count + 1);
  // The outputs of a rerun cross the network about once.
  const double own_seconds = job.model.get_cpu_seconds(task) / cpus_per_worker +
                             job.model.estimate_output_bytes(task) / state.cluster.get_typical_link_rate();
  double sum_seconds = 0;
  double max_seconds = 0;
  TaskIndex previous = kNone;
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const TaskIndex producer = job.job.graph->get_producer(input);
    if (std::exchange(previous, producer) == producer || job.job.is_held_for_reruns(input)) continue;
    sum_seconds += job.recompute_seconds[producer];
    max_seconds = std::max<double>(max_seconds, job.recompute_seconds[producer]);
  }
  // Ancestors that several inputs share are counted repeatedly, so the sum is limited by all work so far.
  return own_seconds +
         std::min(sum_seconds, std::max(max_seconds, to_seconds(static_cast<TimeUs>(job.job.totals.task_time_us())) /
                                                             cpus_per_worker +
                                                         static_cast<double>(job.job.totals.bytes_transferred()) /
                                                             state.cluster.get_typical_link_rate()));
}

}  // namespace

void Replicator::handle_commit(JobState& job, TaskIndex task) {
  constexpr double kCopyOverheadSeconds = 1e-3;
  constexpr double kMaxHazard = 0.25;
  constexpr double kMaxNeededCopyHazard = 0.002;
  // A result that no collector has taken by then may wait for hours.
  constexpr TimeUs kResultWaitUs = 3 * kSecond;
  const ReplicationPolicy policy = state_.core.get_options().replication;
  if (!job.job.can_rerun(task)) return;
  job.recompute_seconds[task] = static_cast<float>(estimate_recompute_seconds(state_, job, task));
  // A rerun that is longer than the job's slack also leaves the other workers idle.
  const double path_seconds = job.model.get_run_seconds(task) * (1 + job.job.plan->task_depths[task]);
  const double delay_seconds =
      std::clamp(path_seconds + job.model.get_bottom_level(task) - state_.get_horizon_seconds(), 0.0, path_seconds);
  // That is avoided only if the other objects of the worker have copies too.
  const auto replica_count =
      static_cast<double>(state_.core.get_worker(job.job.get_row(task).worker).replicas.size() + 1);
  const double loss_seconds = job.recompute_seconds[task] / static_cast<float>(job.job.graph->get_output_count(task)) +
                              delay_seconds * state_.usable_worker_count / replica_count;
  const TimeUs now = state_.core.get_time();
  for (const ObjectIndex output : job.job.get_outputs(task)) {
    const Key key = job.job.get_key(output);
    if (job.job.objects[output].reference_count == 0) continue;
    if (job.job.is_pending_result(output)) timed_copies_.emplace(now + kResultWaitUs, key);
    if (policy == ReplicationPolicy::kNone) continue;
    // If a rerun of such a task writes other bytes, the job fails.
    const bool is_final =
        job.job.tasks[task].has_never_descendant && job.job.graph->get_settings(task).rerun == RerunMode::kConsistent;
    if (policy == ReplicationPolicy::kAll || job.job.plan->is_hot_object[output] || is_final)
      timed_copies_.emplace(now, key);
    // As in ski rental: copy once the expected cost of the risk borne so far equals the cost of the copy.
    const double copy_seconds =
        static_cast<double>(job.job.get_size(output)) / state_.cluster.get_typical_link_rate() + kCopyOverheadSeconds;
    if (copy_seconds > kMaxHazard * loss_seconds) continue;
    job.needs_second_copy[output] = copy_seconds < kMaxNeededCopyHazard * loss_seconds;
    hazard_heap_.emplace_back(state_.cluster.get_cumulative_hazard() + copy_seconds / loss_seconds, key);
    std::ranges::push_heap(hazard_heap_, std::greater());
  }
}

WorkerIndex Replicator::find_consumer_home(const JobState& job, ObjectIndex object) const {
  constexpr size_t kMaxConsumerCount = 8;
  for (const TaskIndex consumer : job.job.graph->get_consumers(object) | std::views::take(kMaxConsumerCount)) {
    const WorkerIndex home = state_.get_home(job, consumer);
    if (home != kNone && job.job.get_row(consumer).state == TaskState::kPending &&
        !state_.core.get_worker(home).replicas.contains(job.job.get_key(object)))
      return home;
  }
  return kNone;
}

bool Replicator::request_copy(Key key) {
  constexpr int kSampleCount = 8;
  const JobState* job = state_.find_job(get_job_id(key));
  const ObjectIndex object = get_index(key);
  if (job == nullptr || job->job.objects[object].reference_count == 0) return true;
  const auto& holders = job->job.objects[object].holders;
  if (!job->job.can_prefetch(object)) return state_.core.get_awaited_worker_count() == 0;
  if (job->job.has_stored_copy(object)) return true;
  const WorkerEntry& holder = state_.core.get_worker(holders.front());
  const auto is_elsewhere = [&](WorkerIndex index) {
    return index != holder.index &&
           (holder.machine_id == 0 || state_.core.get_worker(index).machine_id != holder.machine_id);
  };
  // A cache copy serves as well, because the core promotes it after a loss.
  if (std::ranges::any_of(holders, is_elsewhere)) return false;
  std::optional<std::tuple<bool, bool, double, WorkerIndex>> best;
  const std::span<const WorkerIndex> workers = state_.core.get_live_workers();
  const size_t start = state_.draw_index(workers.size());
  for (size_t step = 0; step <= workers.size() && (step <= kSampleCount || (best && std::get<0>(*best))); ++step) {
    const WorkerIndex index = step == 0 ? find_consumer_home(*job, object) : workers[(start + step) % workers.size()];
    state_.commands.count_lookups(1);
    if (index == kNone || index == holder.index || !state_.workers[index].is_usable) continue;
    const auto free_bytes = static_cast<double>(state_.core.get_worker(index).get_free_bytes());
    const std::tuple order(!is_elsewhere(index), step > 0, -free_bytes * state_.cluster.get_link_rate(index), index);
    if (free_bytes >= static_cast<double>(job->job.get_size(object)) && (!best || order < *best)) best = order;
  }
  if (best && (holders.size() == 1 || !std::get<0>(*best))) {
    request_fetch(state_, job->job, object, std::get<3>(*best),
                  job->model.get_priority(job->job.graph->get_producer(object)), kNone);
  }
  return false;
}

void Replicator::handle_tick() {
  // An object that deserves two copies is checked again while it is needed, because it may lose one.
  const auto recheck_us = to_microseconds(std::clamp(state_.get_horizon_seconds() / 64, 3.0, 60.0));
  const TimeUs now = state_.core.get_time();
  const WorkBudget budget = state_.make_budget(WorkBudget::kWorklist);
  for (; !hazard_heap_.empty() && hazard_heap_.front().first <= state_.cluster.get_cumulative_hazard() &&
         !budget.is_spent();
       hazard_heap_.pop_back()) {
    timed_copies_.emplace(now, hazard_heap_.front().second);
    std::ranges::pop_heap(hazard_heap_, std::greater());
    state_.commands.count_lookups(1);
  }
  for (const WorkBudget copy_budget = state_.make_budget(WorkBudget::kWorklist);
       !timed_copies_.empty() && timed_copies_.begin()->first <= now && !copy_budget.is_spent();) {
    const Key key = timed_copies_.extract(timed_copies_.begin()).value().second;
    state_.commands.count_lookups(2);
    if (!request_copy(key)) timed_copies_.emplace(now + recheck_us, key);
  }
  // Most objects are deleted long before their copy is due.
  if (hazard_heap_.size() < 2 * pruned_size_ + 4096) return;
  std::erase_if(hazard_heap_, [&](const auto& entry) {
    const JobState* job = state_.find_job(get_job_id(entry.second));
    return job == nullptr || job->job.objects[get_index(entry.second)].reference_count == 0;
  });
  std::ranges::make_heap(hazard_heap_, std::greater());
  pruned_size_ = hazard_heap_.size();
}

}  // namespace handoff::policy
