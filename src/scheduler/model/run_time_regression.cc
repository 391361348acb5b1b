#include "scheduler/model/run_time_regression.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "scheduler/model/mean.h"

namespace handoff {
namespace {

// A residual is the logarithm of a value, less the mean of those in its class.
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
    constexpr float kPriorWeight = 2;
    constexpr int kIterationCount = 8;
    Features result = prior;
    for (int step = 0; step < kIterationCount * kFeatureCount; ++step) {
      const int row = step % kFeatureCount;
      result[row] += (targets[row] - multiply(products[row], result) + kPriorWeight * (prior[row] - result[row])) /
                     (products[row][row] + kPriorWeight);
      // Leaving out a task's own sample makes some features correlate negatively with it, which the bounds ignore.
      if (row != kConstant) result[row] = std::clamp(result[row], 0.0F, 1.0F);
    }
    return result;
  }
};

std::vector<float> compute_residuals(const JobPlan& plan, std::vector<float> values) {
  std::vector<Mean<float>> means(plan.class_count);
  for (TaskIndex task = 0; task < values.size(); ++task) {
    if (!std::isnan(values[task])) means[plan.task_classes[task]].add_value(values[task]);
  }
  for (TaskIndex task = 0; task < values.size(); ++task) values[task] -= means[plan.task_classes[task]].get_value();
  return values;
}

std::vector<Features> compute_features(const JobGraph& graph, const JobPlan& plan, std::span<const float> residuals,
                                       std::vector<float> size_residuals) {
  constexpr size_t kMaxInputCount = 4;
  constexpr float kMaxSizeResidual = 2;  // An empty output is no outlier beyond this.
  std::vector<Mean<float>> groups(plan.get_group_count());
  std::vector<Mean<float>> axis_values(plan.axis_value_count);
  for (TaskIndex task = 0; task < residuals.size(); ++task) {
    if (std::isnan(residuals[task])) continue;
    groups[plan.task_groups[task]].add_value(residuals[task]);
    for (const uint32_t value : plan.task_axis_values[task]) axis_values[value].add_value(residuals[task]);
  }
  // A task without a sample passes on the residuals of its producers.
  std::vector<float> path_residuals(residuals.size());
  std::vector<Features> all_features(residuals.size());
  for (const TaskIndex task : plan.task_order) {
    Mean<float> time;
    Mean<float> size;
    for (const ObjectIndex input : graph.get_inputs(task) | std::views::take(kMaxInputCount)) {
      if (plan.is_hot_object[input]) continue;
      time.add_value(path_residuals[graph.get_producer(input)]);
      size.add_value(size_residuals[graph.get_producer(input)]);
    }
    const float residual = residuals[task];
    Features& features = all_features[task] = {1, time.get_value(), size.get_value(),
                                               groups[plan.task_groups[task]].estimate_from_others(residual)};
    for (const uint32_t value : plan.task_axis_values[task])
      features[kAxes] += axis_values[value].estimate_from_others(residual);
    path_residuals[task] = std::isnan(residual) ? time.get_value() : std::midpoint(residual, time.get_value());
    float& size_residual = size_residuals[task];
    size_residual =
        std::isnan(size_residual) ? size.get_value() : std::clamp(size_residual, -kMaxSizeResidual, kMaxSizeResidual);
  }
  return all_features;
}

}  // namespace

// Each class has its own coefficients, which are shrunk towards those of the whole job.
std::vector<float> predict_run_time_factors(const JobGraph& graph, const JobPlan& plan, TaskSamples samples) {
  constexpr Features kPrior = {0, 0.4, 0.2, 0.3, 0.8};
  constexpr float kMaxResidual = 4;
  const std::vector<uint32_t>& classes = plan.task_classes;
  const std::vector<float> residuals = compute_residuals(plan, std::move(samples.log_seconds));
  const std::vector<Features> features =
      compute_features(graph, plan, residuals, compute_residuals(plan, std::move(samples.log_output_bytes)));
  NormalEquations job_equations;
  std::vector<NormalEquations> class_equations(plan.class_count);
  for (TaskIndex task = 0; task < residuals.size(); ++task) {
    if (std::isnan(residuals[task])) continue;
    job_equations.add_sample(features[task], residuals[task]);
    class_equations[classes[task]].add_sample(features[task], residuals[task]);
  }
  const Features job_coefficients = job_equations.solve(kPrior);
  std::vector<Features> coefficients;
  for (const NormalEquations& equations : class_equations) coefficients.push_back(equations.solve(job_coefficients));
  // The factors of a class's samples have the mean 1, so that the estimates add up to the samples.
  std::vector<Mean<float>> means(plan.class_count, {1, 1});
  std::vector<float> factors(residuals.size());
  for (TaskIndex task = 0; task < residuals.size(); ++task) {
    const float residual = multiply(coefficients[classes[task]], features[task]);
    factors[task] = std::exp(std::clamp(residual, -kMaxResidual, kMaxResidual));
    if (!std::isnan(residuals[task])) means[classes[task]].add_value(factors[task]);
  }
  for (TaskIndex task = 0; task < residuals.size(); ++task) factors[task] /= means[classes[task]].get_value();
  return factors;
}

}  // namespace handoff
