#include "scheduler/model/job_model.h"

#include <cmath>

namespace handoff {
namespace {

constexpr double kMinRunSeconds = 1e-3;

}  // namespace

JobModel::JobModel(const Job& job) : job_(job), classes_(job.plan->class_count), bottom_levels_(job.tasks.size()) {
  if (job.counts.attempt_count == 0) return;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    if (job.get_row(task).has_committed() && !job.is_upload(task))
      add_sample(task, job.get_row(task).run_time_ms / 1e3);
  }
}

RunTimeResidual JobModel::add_sample(TaskIndex task, double seconds) {
  // Counts as one sample, so that two similar run times do not make a class look exact.
  constexpr double kPriorVariance = 0.25;
  seconds = std::max(seconds, kMinRunSeconds);
  const double log_seconds = std::log(seconds);
  ClassSamples& own = classes_[job_.plan->task_classes[task]];
  RunTimeResidual residual;
  if (const double count = own.sample_count; count > 1) {
    const double mean = own.log_seconds / count;
    residual = {log_seconds - mean, (count - 1) / (own.squared_log_seconds - count * mean * mean + kPriorVariance)};
  }
  double object_bytes = 0;
  bool has_hot_output = false;
  for (const ObjectIndex output : job_.get_outputs(task)) {
    object_bytes += static_cast<double>(job_.get_size(output)) / job_.graph->get_output_count(task);
    has_hot_output |= job_.plan->is_hot_object[output];
  }
  for (ClassSamples* samples : {&own, &overall_}) {
    ++samples->sample_count;
    samples->seconds += seconds;
    samples->cpu_time += static_cast<double>(job_.get_row(task).cpu_time_us) / kSecond;
    samples->log_seconds += log_seconds;
    samples->squared_log_seconds += log_seconds * log_seconds;
    samples->object_bytes += object_bytes;
    if (has_hot_output) break;  // A reference says nothing about the other tasks.
  }
  is_outdated_ |= std::has_single_bit(own.sample_count) && own.sample_count <= 16;
  check_estimate(own);
  return residual;
}

void JobModel::add_lower_bound(TaskIndex task, double seconds) {
  ClassSamples& samples = classes_[job_.plan->task_classes[task]];
  if (seconds <= samples.min_seconds) return;
  samples.min_seconds = seconds;
  check_estimate(samples);
}

double JobModel::compute_run_seconds(const ClassSamples& samples) const {
  if (samples.sample_count == 0) {
    return std::max(overall_.sample_count == 0 ? 1 : overall_.seconds / overall_.sample_count, 2 * samples.min_seconds);
  }
  return std::max(samples.seconds / samples.sample_count,
                  (samples.seconds + samples.min_seconds) / (samples.sample_count + 1));
}

void JobModel::check_estimate(const ClassSamples& samples) {
  constexpr double kTolerance = 0.2;
  is_outdated_ |=
      std::abs(compute_run_seconds(samples) - samples.planned_seconds) > kTolerance * samples.planned_seconds;
}

void JobModel::refresh(TimeUs now, double cluster_cpus) {
  constexpr double kPausePerTaskUs = 2;
  constexpr double kPausePerEdgeUs = 0.1;
  const JobPlan& plan = *job_.plan;
  for (ClassSamples& samples : classes_) samples.planned_seconds = compute_run_seconds(samples);
  double cpu_seconds = 0;
  for (const TaskIndex task : std::views::reverse(plan.task_order)) {
    float level = 0;
    for (const TaskIndex consumer : plan.task_consumers[task]) level = std::max(level, bottom_levels_[consumer]);
    bottom_levels_[task] = level + static_cast<float>(get_run_seconds(task));
    cpu_seconds += get_cpu_seconds(task);
  }
  const auto task_count = static_cast<double>(plan.task_order.size());
  tasks_per_second_ = cluster_cpus * task_count / std::max(cpu_seconds, kMinRunSeconds);
  is_outdated_ = false;
  next_refresh_at_ =
      now + static_cast<TimeUs>(kPausePerTaskUs * task_count +
                                kPausePerEdgeUs * static_cast<double>(plan.task_consumers.values.size()));
}

Priority JobModel::get_priority(TaskIndex task, uint32_t rank) const {
  // A path takes longer than the sum of its mean run times, because it waits and because its longest branch counts.
  constexpr double kPathMargin = 4;
  constexpr double kMinPosition = -(1 << 28);
  const double latest_position =
      static_cast<double>(job_.tasks.size()) - kPathMargin * bottom_levels_[task] * tasks_per_second_;
  return static_cast<Priority>(std::clamp<double>(latest_position, kMinPosition, rank)) * (Priority{1} << 32) + rank;
}

double JobModel::estimate_cpu_time(TaskIndex task) const {
  const ClassSamples& samples = has_sample(task) ? get_class(task) : overall_;
  return samples.cpu_time / std::max(samples.sample_count, 1U);
}

double JobModel::estimate_size(ObjectIndex object) const {
  return handoff::estimate_size(job_, object).value_or(overall_.object_bytes / std::max(overall_.sample_count, 1U));
}

double JobModel::estimate_output_bytes(TaskIndex task) const {
  const uint64_t hint_bytes = job_.graph->get_settings(task).disk_hint_bytes;
  if (!has_sample(task) && hint_bytes > 0) return static_cast<double>(hint_bytes);
  const ClassSamples& samples = has_sample(task) ? get_class(task) : overall_;
  return samples.object_bytes / std::max(samples.sample_count, 1U) * job_.graph->get_output_count(task);
}

}  // namespace handoff
