// What is known about one job's run times and sizes, and the order of its tasks that follows from that.
#pragma once

#include "base/preload.h"
#include "scheduler/core/view.h"
#include "scheduler/model/backfill.h"
#include "scheduler/model/run_time_regression.h"

namespace handoff {

// Lower goes first. The low half is the task's rank in the serial order.
using Priority = int64_t;

// How far one run time is from the mean of its class, on a logarithmic scale.
struct RunTimeResidual {
  double value = 0;
  double precision = 0;  // The inverse of its variance. 0: the class has too few samples.
};

// Run times, bottom levels and priorities change only in continue_refresh, after which the caller updates its sums and
// ordered sets of them.
class JobModel {
 public:
  // `job` must outlive the model.
  explicit JobModel(const Job& job);

  // `seconds` is for a worker whose slowdown is 1.
  RunTimeResidual add_sample(TaskIndex task, double seconds);
  // For an attempt that has run for `seconds` and goes on.
  void add_lower_bound(TaskIndex task, double seconds);
  void mark_outdated() { is_outdated_ = true; }
  bool is_outdated() const { return is_outdated_; }
  // Keeps the time in continue_refresh to a small share.
  bool is_refresh_due(TimeUs now) const { return is_outdated_ && now >= next_refresh_at_; }
  bool is_regression_due() const { return !is_regression_running_ && overall_.sample_count >= next_sample_count_; }
  // Returns the argument of predict_run_time_factors. No other regression is due until `set_factors` gets the result.
  TaskSamples start_regression();
  void set_factors(std::vector<float> factors);
  // Starts to recompute the estimates of all tasks. A refresh that is in progress starts again.
  void start_refresh(TimeUs now, const ClusterCapacity& capacity);
  // Visits about `row_count` tasks and edges, and returns whether the refresh is complete. The first refresh also adds
  // the samples of the tasks that had committed before the model was made.
  bool continue_refresh(int64_t row_count);

  double get_run_seconds(TaskIndex task) const { return run_seconds_[task]; }
  double get_cpu_seconds(TaskIndex task) const { return get_run_seconds(task) * job_.graph->get_settings(task).cpus; }
  // Like get_run_seconds, but no unfinished attempt raises it. This and the next require has_sample.
  double get_sampled_seconds(TaskIndex task) const {
    return factors_[task] * get_class(task).seconds / get_class(task).sample_count;
  }
  // The standard deviation of the logarithms of the run times in the task's class.
  double get_deviation(TaskIndex task) const;
  // For an attempt that has run for `elapsed_seconds`.
  double estimate_remaining_seconds(TaskIndex task, double elapsed_seconds) const;
  // The time for which the task's processes use a core, which is less than its run time if they wait.
  double estimate_cpu_time(TaskIndex task) const;
  bool has_sample(TaskIndex task) const { return get_class(task).sample_count > 0; }
  // Of all tasks, including the finished ones.
  double get_total_cpu_seconds() const { return total_cpu_seconds_; }
  bool has_any_sample() const { return overall_.sample_count > 0; }
  // The longest path from the task's start to the job's end, in seconds.
  double get_bottom_level(TaskIndex task) const { return bottom_levels_[task]; }
  // The serial order, which needs little disk space, with two exceptions near the job's end. Paths that would end late
  // go first, the longest before the others, and backfill tasks go last.
  Priority get_priority(TaskIndex task) const { return get_priority(task, job_.get_rank(task)); }
  // Returns the priority of a task with the bottom level of `task` and with `rank`.
  Priority get_priority(TaskIndex task, uint32_t rank) const;
  TaskIndex get_task(Priority priority) const { return job_.plan->task_order[static_cast<uint32_t>(priority)]; }

  void preload_task(TaskIndex task) const { preload_value(bottom_levels_[task]); }

  double estimate_size(ObjectIndex object) const;
  // The mean of its class, in constant time.
  double estimate_output_bytes(TaskIndex task) const;

 private:
  struct ClassSamples {
    uint32_t sample_count = 0;
    // The fields from `seconds` to `object_bytes` are sums over the samples.
    double seconds = 0;
    double cpu_time = 0;
    double log_seconds = 0;
    double squared_log_seconds = 0;
    double object_bytes = 0;  // Each task adds the mean of its outputs.
    double min_seconds = 0;   // The longest time that an unfinished attempt has taken.
    double planned_seconds = 1;

    // Of the logarithms. Requires sample_count > 0.
    double get_variance() const;
  };

  struct RefreshSums {
    double cpu_seconds = 0;
    double open_cpu_seconds = 0;
    double max_bottom_level = 0;
  };

  const ClassSamples& get_class(TaskIndex task) const { return classes_[job_.plan->task_classes[task]]; }
  double compute_run_seconds(const ClassSamples& samples) const;
  void check_estimate(const ClassSamples& samples);
  // Returns whether the run times and bottom levels of all tasks have been recomputed.
  bool refresh_levels(int64_t& row_count);
  void apply_sums();

  const Job& job_;
  std::vector<ClassSamples> classes_;
  ClassSamples overall_;        // Stands in for a class without samples.
  TaskSamples task_samples_;    // An attempt that overruns its estimate has a provisional sample.
  std::vector<float> factors_;  // By task, the factor on the mean run time of its class.
  std::vector<float> run_seconds_;
  std::vector<float> bottom_levels_;
  std::vector<bool> is_backfill_;   // By task.
  uint32_t next_sample_count_ = 0;  // With this many samples, the next regression is due.
  double tasks_per_second_ = 0;
  double total_cpu_seconds_ = 1;
  double overdue_level_ = 0;  // A task with a higher bottom level should have started already.
  // Once tasks with this much further CPU time have ended, further paths may be overdue.
  double cpu_seconds_until_refresh_ = std::numeric_limits<double>::infinity();
  TaskIndex next_sampled_task_ = 0;    // Earlier commits of the tasks before it have been sampled.
  size_t unrefreshed_task_count_ = 0;  // The first ones of the serial order, which the current refresh visits last.
  RefreshSums sums_;                   // Of the others.
  ClusterCapacity capacity_;           // At the start of that refresh.
  std::optional<BackfillSelector> backfill_selector_;  // Its last step.
  bool is_regression_running_ = false;
  bool is_outdated_ = true;
  TimeUs next_refresh_at_ = 0;
};

}  // namespace handoff
