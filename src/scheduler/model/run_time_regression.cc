#include "scheduler/model/run_time_regression.h"

#include <cmath>
#include <numeric>

#include "plan/placement_problem.h"

namespace handoff {
namespace {

enum Feature : uint8_t {
  kConstant,
  kProducerTime,  // The residual of its ancestors' run times.
  kInputSize,     // The residual of its producers' output sizes.
  kGroup,         // The residual of the other tasks in its group.
  kAxes,          // The sum of the residuals of the other tasks with each of its axis values.
  kFeatureCount,
};
using Features = std::array<float, kFeatureCount>;

float multiply(const Features& left, const Features& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0F);
}

// Ridge regression.
struct NormalEquations {
  std::array<Features, kFeatureCount> products = {};
  Features targets = {};

  void add_sample(const Features& features, float residual) {
    for (int row = 0; row < kFeatureCount; ++row) {
      targets[row] += features[row] * residual;
      for (int column = 0; column < kFeatureCount; ++column) products[row][column] += features[row] * features[column];
    }
  }
  // Returns coefficients that are shrunk towards `prior`. Uses Gauss-Seidel iteration.
  Features solve(const Features& prior) const {
    const float kPriorWeight = TUNE(RIDGE, 2);
    constexpr int kIterationCount = 8;
    Features result = prior;
    for (int step = 0; step < kIterationCount * kFeatureCount; ++step) {
      const int row = step % kFeatureCount;
      result[row] += (targets[row] - multiply(products[row], result) + kPriorWeight * (prior[row] - result[row])) /
                     (products[row][row] + kPriorWeight);
    }
    return result;
  }
};

struct Mean {
  float sum = 0;
  float count = 0;

  void add_value(float value) { *this = {sum + value, count + 1}; }
  float get_value() const { return sum / std::max(count, 1.0F); }
  // Leaves out `own_value` unless that is NaN, and shrinks the mean of few values towards 0.
  float estimate_from_others(float own_value) const {
    return std::isnan(own_value) ? sum / (count + 1) : (sum - own_value) / count;
  }
};

std::vector<Features> compute_features(const Job& job, std::span<const float> residuals) {
  constexpr size_t kMaxInputCount = 4;
  const JobPlan& plan = *job.plan;
  std::vector<Mean> groups(plan.get_group_count());
  std::vector<Mean> axis_values(plan.axis_value_count);
  std::vector<Mean> class_sizes(plan.class_count);
  // What each task passes on to its consumers.
  struct Origin {
    float time = 0;
    float size = NAN;
  };
  std::vector<Origin> origins(residuals.size());
  for (TaskIndex task = 0; task < residuals.size(); ++task) {
    if (const TaskRow& row = job.get_row(task); row.has_committed() && job.graph->get_output_count(task) > 0) {
      const uint64_t bytes = job.is_upload(task) ? job.get_size(job.graph->get_first_output(task)) : row.output_bytes;
      class_sizes[plan.task_classes[task]].add_value(origins[task].size = std::log(static_cast<float>(bytes + 1)));
    }
    if (std::isnan(residuals[task])) continue;
    groups[plan.task_groups[task]].add_value(residuals[task]);
    for (const uint32_t value : plan.task_axis_values[task]) axis_values[value].add_value(residuals[task]);
  }
  std::vector<Features> all_features(residuals.size());
  for (const TaskIndex task : plan.task_order) {
    Mean time;
    Mean size;
    for (const ObjectIndex input : job.graph->get_inputs(task) | std::views::take(kMaxInputCount)) {
      if (plan.is_hot_object[input]) continue;
      time.add_value(origins[job.graph->get_producer(input)].time);
      size.add_value(origins[job.graph->get_producer(input)].size);
    }
    const float residual = residuals[task];
    Features& features = all_features[task] = {1, time.get_value(), size.get_value(),
                                               groups[plan.task_groups[task]].estimate_from_others(residual)};
    for (const uint32_t value : plan.task_axis_values[task])
      features[kAxes] += axis_values[value].estimate_from_others(residual);
    Origin& origin = origins[task];
    origin.time = std::isnan(residual) ? features[kProducerTime] : std::midpoint(residual, features[kProducerTime]);
    origin.size = std::isnan(origin.size)
                      ? features[kInputSize]
                      : std::clamp(origin.size - class_sizes[plan.task_classes[task]].get_value(), -2.0F, 2.0F);
  }
  return all_features;
}

}  // namespace

std::vector<float> predict_residuals(const Job& job, std::span<const float> residuals) {
  const Features kPrior = {0, TUNE(P1, 0.4), TUNE(P2, 0.2), TUNE(P3, 0.3), 0.8};
  const std::vector<uint32_t>& classes = job.plan->task_classes;
  const std::vector<Features> features = compute_features(job, residuals);
  NormalEquations job_equations;
  std::vector<NormalEquations> class_equations(job.plan->class_count);
  for (TaskIndex task = 0; task < residuals.size(); ++task) {
    if (std::isnan(residuals[task])) continue;
    job_equations.add_sample(features[task], residuals[task]);
    class_equations[classes[task]].add_sample(features[task], residuals[task]);
  }
  const Features job_coefficients = job_equations.solve(kPrior);
  std::vector<Features> coefficients;
  for (const NormalEquations& equations : class_equations) coefficients.push_back(equations.solve(job_coefficients));
  std::vector<float> predictions(residuals.size());
  for (TaskIndex task = 0; task < residuals.size(); ++task)
    predictions[task] = multiply(coefficients[classes[task]], features[task]);
  return predictions;
}

}  // namespace handoff
