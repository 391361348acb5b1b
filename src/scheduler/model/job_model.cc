#include "scheduler/model/job_model.h"

#include <cmath>

namespace handoff {
namespace {

constexpr double kMinRunSeconds = 1e-3;
// A path takes longer than the sum of its mean run times, because it waits and because its longest branch counts.
constexpr double kPathMargin = 3;

}  // namespace

JobModel::JobModel(const Job& job)
    : job_(job),
      classes_(job.plan->class_count),
      task_samples_{std::vector(job.tasks.size(), NAN), std::vector(job.tasks.size(), NAN)},
      factors_(job.tasks.size(), 1),
      run_seconds_(job.tasks.size(), 1),
      bottom_levels_(job.tasks.size()),
      is_backfill_(job.tasks.size()) {
  std::vector<float>& sizes = task_samples_.log_output_bytes;
  for (const UploadRecord& upload : job.graph->get_uploads()) {
    float& size = sizes[job.graph->get_producer(upload.object)];
    size = std::fmax(size, std::log1p(static_cast<float>(upload.size_bytes)));
  }
  // Before any task has run, only the sizes of uploads can tell tasks apart.
  next_sample_count_ = job.graph->get_uploads().size() > 1 ? 0 : 2;
  if (job.counts.attempt_count == 0) next_sampled_task_ = job.tasks.size();
}

double JobModel::ClassSamples::get_variance() const {
  // Counts as one sample, so that two similar run times do not make a class look exact.
  constexpr double kPriorVariance = 0.25;
  return (squared_log_seconds - log_seconds * log_seconds / sample_count + kPriorVariance) /
         std::max(sample_count - 1, 1U);
}

RunTimeResidual JobModel::add_sample(TaskIndex task, double seconds) {
  seconds = std::max(seconds, kMinRunSeconds);
  const double log_seconds = std::log(seconds);
  task_samples_.log_seconds[task] = static_cast<float>(log_seconds);
  ClassSamples& own = classes_[job_.plan->task_classes[task]];
  RunTimeResidual residual;
  if (own.sample_count > 1) {
    // Shorter run times mostly measure fixed latencies, which say little about a worker's speed.
    constexpr double kSignificantSeconds = 0.02;
    const double mean_log_seconds = own.log_seconds / own.sample_count;
    const double weight = 1 / (1 + std::pow(kSignificantSeconds / std::min(seconds, std::exp(mean_log_seconds)), 2));
    residual = {log_seconds - mean_log_seconds, weight / own.get_variance()};
  }
  double object_bytes = 0;
  bool has_hot_output = false;
  for (const ObjectIndex output : job_.get_outputs(task)) {
    object_bytes += static_cast<double>(job_.get_size(output)) / job_.graph->get_output_count(task);
    has_hot_output |= job_.plan->is_hot_object[output];
  }
  task_samples_.log_output_bytes[task] = static_cast<float>(std::log1p(object_bytes));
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
  // The end of a large step completes what is known about the next one.
  if (own.sample_count == job_.booking.classes[job_.plan->task_classes[task]].task_count &&
      own.sample_count > 1 + job_.tasks.size() / 64)
    next_sample_count_ = 0;
  cpu_seconds_until_refresh_ -= get_cpu_seconds(task);
  is_outdated_ |= cpu_seconds_until_refresh_ <= 0;
  check_estimate(own);
  return residual;
}

void JobModel::add_lower_bound(TaskIndex task, double seconds) {
  ClassSamples& samples = classes_[job_.plan->task_classes[task]];
  if (has_sample(task) && seconds > run_seconds_[task])
    task_samples_.log_seconds[task] = static_cast<float>(std::log(seconds + estimate_remaining_seconds(task, seconds)));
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

// Regressions are frequent while samples are few, and again when the order of the last tasks decides the job's end.
TaskSamples JobModel::start_regression() {
  const uint32_t count = overall_.sample_count;
  next_sample_count_ =
      count + 1 + std::max<uint32_t>(std::min(count, job_.counts.open_task_count), job_.tasks.size() / 1024);
  is_regression_running_ = true;
  return task_samples_;
}

void JobModel::set_factors(std::vector<float> factors) {
  factors_ = std::move(factors);
  is_regression_running_ = false;
  is_outdated_ = true;
}

void JobModel::start_refresh(TimeUs now, const ClusterCapacity& capacity) {
  constexpr double kPausePerTaskUs = 2;
  constexpr double kPausePerEdgeUs = 0.1;
  const JobPlan& plan = *job_.plan;
  unrefreshed_task_count_ = plan.task_order.size();
  sums_ = {};
  capacity_ = capacity;
  backfill_selector_.reset();
  cpu_seconds_until_refresh_ = std::numeric_limits<double>::infinity();
  is_outdated_ = false;
  next_refresh_at_ =
      now + static_cast<TimeUs>(kPausePerTaskUs * static_cast<double>(plan.task_order.size()) +
                                kPausePerEdgeUs * static_cast<double>(plan.task_consumers.values.size()));
}

bool JobModel::continue_refresh(int64_t row_count) {
  constexpr int64_t kRowsPerSample = 8;
  for (TaskIndex& task = next_sampled_task_; task < job_.tasks.size(); ++task, --row_count) {
    if (row_count <= 0) return false;
    const TaskRow& row = job_.get_row(task);
    // A task that has committed since the model was made has its sample.
    if (!row.has_committed() || job_.is_upload(task) || row.is_skipped() ||
        !std::isnan(task_samples_.log_seconds[task]))
      continue;
    add_sample(task, row.run_time_ms / 1e3);
    row_count -= kRowsPerSample;
  }
  if (unrefreshed_task_count_ > 0) {
    if (!refresh_levels(row_count)) return false;
    apply_sums();
    backfill_selector_.emplace(job_, *this, capacity_);
  }
  if (!backfill_selector_) return true;
  if (!backfill_selector_->continue_selection(row_count)) return false;
  is_backfill_ = backfill_selector_->take_selection();
  backfill_selector_.reset();
  return true;
}

bool JobModel::refresh_levels(int64_t& row_count) {
  constexpr int64_t kEdgesPerRow = 16;
  const JobPlan& plan = *job_.plan;
  if (unrefreshed_task_count_ == plan.task_order.size()) {
    for (ClassSamples& samples : classes_) samples.planned_seconds = compute_run_seconds(samples);
    is_outdated_ = false;
  }
  while (unrefreshed_task_count_ > 0) {
    if (row_count <= 0) return false;
    const TaskIndex task = plan.task_order[--unrefreshed_task_count_];
    run_seconds_[task] = factors_[task] * static_cast<float>(get_class(task).planned_seconds);
    float level = 0;
    for (const TaskIndex consumer : plan.task_consumers[task]) level = std::max(level, bottom_levels_[consumer]);
    bottom_levels_[task] = level + static_cast<float>(get_run_seconds(task));
    sums_.cpu_seconds += get_cpu_seconds(task);
    if (job_.get_row(task).state <= TaskState::kAssigned) sums_.open_cpu_seconds += get_cpu_seconds(task);
    sums_.max_bottom_level = std::max(sums_.max_bottom_level, get_bottom_level(task));
    row_count -= 1 + std::ssize(plan.task_consumers[task]) / kEdgesPerRow;
  }
  return true;
}

void JobModel::apply_sums() {
  // While paths become overdue, the priorities are refreshed whenever this share of the open work has ended.
  constexpr double kRefreshShare = 0.15;
  total_cpu_seconds_ = std::max(sums_.cpu_seconds, kMinRunSeconds);
  tasks_per_second_ = capacity_.cpu_count * static_cast<double>(job_.tasks.size()) / total_cpu_seconds_;
  overdue_level_ = sums_.open_cpu_seconds / std::max(capacity_.cpu_count, 1.0) / kPathMargin;
  // Once there are CPUs for all open tasks, their order no longer matters.
  if (job_.counts.open_task_count <= capacity_.cpu_count) return;
  cpu_seconds_until_refresh_ =
      std::max(kRefreshShare * sums_.open_cpu_seconds,
               sums_.open_cpu_seconds - kPathMargin * sums_.max_bottom_level * capacity_.cpu_count);
}

Priority JobModel::get_priority(TaskIndex task, uint32_t rank) const {
  constexpr double kMinPosition = -(1 << 28);
  const auto task_count = static_cast<double>(job_.tasks.size());
  double position = task_count - kPathMargin * bottom_levels_[task] * tasks_per_second_;
  // Several groups run at a time, so tasks of far earlier ranks may still be open. An overdue path precedes them all.
  if (bottom_levels_[task] > overdue_level_) position -= task_count;
  const double max_position = is_backfill_[task] ? task_count : rank;
  return static_cast<Priority>(std::clamp(position, kMinPosition, max_position)) * (Priority{1} << 32) + rank;
}

double JobModel::get_deviation(TaskIndex task) const { return std::sqrt(get_class(task).get_variance()); }

// The more a class's run times vary, or the more an attempt has overrun, the longer it is likely to go on.
double JobModel::estimate_remaining_seconds(TaskIndex task, double elapsed_seconds) const {
  constexpr double kMaxShare = 0.6;
  const double deviation = has_sample(task) ? get_deviation(task) : kMaxShare;
  const double excess_seconds = elapsed_seconds - get_run_seconds(task);
  return std::max(-excess_seconds,
                  std::min(std::max(deviation * elapsed_seconds, excess_seconds), kMaxShare * elapsed_seconds));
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
