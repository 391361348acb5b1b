#include "dashboard/eta_estimator.h"

#include <algorithm>
#include <utility>

namespace handoff {
namespace {

constexpr double kUnknownSeconds = -1;

uint64_t count_ended_tasks(const pb::ArrayStatus& array) { return array.finished() + array.failed(); }

}  // namespace

void EtaEstimator::MeanConcurrency::add_interval(double seconds, double task_count) {
  if (seconds <= 0 || (elapsed_seconds == 0 && task_count == 0)) return;
  elapsed_seconds += seconds;
  value += (task_count - value) * std::min(1.0, 2 * seconds / elapsed_seconds);
}

void EtaEstimator::ArrayHistory::add_sample(double time_seconds, double interval_seconds,
                                            const pb::ArrayStatus& array) {
  const pb::ArrayStatus previous = std::exchange(status, array);
  concurrency.add_interval(interval_seconds, static_cast<double>(previous.running()));
  // Reruns lower the count of finished tasks.
  const uint64_t finished_count =
      interval_seconds > 0 && array.finished() > previous.finished() ? array.finished() - previous.finished() : 0;
  ended_count += finished_count;
  // A task that both starts and ends between two samples counts as 0 s, which longer ones offset on average.
  uint64_t running_count = previous.running();
  const uint64_t kept_count = std::min(array.running(), running_count - std::min(running_count, finished_count));
  for (uint64_t timed_count = finished_count; running_count > kept_count;) {
    Batch& batch = running_batches.front();
    const uint64_t count = std::min(batch.task_count, running_count - kept_count);
    ended_seconds += static_cast<double>(std::min(count, timed_count)) * (time_seconds - batch.start_seconds);
    timed_count -= std::min(count, timed_count);
    running_count -= count;
    batch.task_count -= count;
    if (batch.task_count == 0) running_batches.pop_front();
  }
  if (array.running() > kept_count) running_batches.push_back({time_seconds, array.running() - kept_count});
}

void EtaEstimator::add_sample(double time_seconds, const pb::JobStatus& job) {
  const double interval_seconds = arrays_.empty() ? 0 : time_seconds - time_seconds_;
  time_seconds_ = time_seconds;
  concurrency_.add_interval(interval_seconds,
                            static_cast<double>(std::exchange(running_count_, job.task_counts().running())));
  for (const pb::ArrayStatus& array : job.arrays()) {
    arrays_[array.name()].add_sample(time_seconds, interval_seconds, array);
  }
}

EtaEstimator::RemainingWork EtaEstimator::estimate_remaining_work(const ArrayHistory& array) const {
  const pb::ArrayStatus& status = array.status;
  // The observed time includes downloads. It is too short for tasks that started before the first sample.
  const double mean_seconds = std::max(
      status.mean_run_seconds(), array.ended_seconds / static_cast<double>(std::max<uint64_t>(1, array.ended_count)));
  const uint64_t waiting_count = status.task_count() - count_ended_tasks(status) - status.running();
  RemainingWork work = {static_cast<double>(waiting_count) * mean_seconds, waiting_count > 0 ? mean_seconds : 0};
  for (const Batch& batch : array.running_batches) {
    const double seconds = std::max(0.0, mean_seconds - (time_seconds_ - batch.start_seconds));
    work.task_seconds += static_cast<double>(batch.task_count) * seconds;
    work.min_seconds = std::max(work.min_seconds, seconds);
  }
  // At the array's concurrency, a waiting task starts only once the oldest one has ended.
  if (waiting_count > 0 && !array.running_batches.empty()) {
    work.min_seconds += std::max(0.0, mean_seconds - (time_seconds_ - array.running_batches.front().start_seconds));
  }
  return work;
}

void EtaEstimator::fill_view(pb::JobView& view) const {
  const auto get_seconds = [](const RemainingWork& work, const MeanConcurrency& concurrency) {
    return concurrency.value > 0 ? std::max(work.min_seconds, work.task_seconds / concurrency.value) : kUnknownSeconds;
  };
  const pb::TaskCounts& counts = view.status().task_counts();
  RemainingWork job_work;
  uint64_t estimated_count = 0;
  for (const pb::ArrayStatus& array : view.status().arrays()) {
    if (array.finished() == 0) {
      view.add_array_eta_seconds(kUnknownSeconds);
      continue;
    }
    const ArrayHistory& history = arrays_.at(array.name());
    const RemainingWork work = estimate_remaining_work(history);
    view.add_array_eta_seconds(get_seconds(work, history.concurrency));
    job_work = {job_work.task_seconds + work.task_seconds, std::max(job_work.min_seconds, work.min_seconds)};
    estimated_count += array.task_count() - count_ended_tasks(array);
  }
  if (estimated_count == 0 || concurrency_.value == 0) return;
  view.set_eta_seconds(get_seconds(job_work, concurrency_));
  // An array that has few slots now gets those of the other arrays when they end.
  for (auto& seconds : *view.mutable_array_eta_seconds()) seconds = std::min(seconds, view.eta_seconds());
  view.set_is_eta_lower_bound(estimated_count < counts.waiting() + counts.ready() + counts.running());
}

}  // namespace handoff
