#include "scheduler/estimates.h"

#include <algorithm>

#include "scheduler/job.h"

namespace handoff {
namespace {

const TaskSamples& get_samples(const Job& job, TaskIndex task) {
  return job.estimates.classes[job.plan->task_classes[task]];
}

const TaskSamples& get_samples_or_overall(const Job& job, const TaskSamples& samples) {
  return samples.task_count > 0 ? samples : job.estimates.overall;
}

// Ancestors that several inputs share are counted repeatedly, so the sum is limited by the work of the whole group.
float estimate_recompute_seconds(const Job& job, TaskIndex task, double run_seconds, double output_bytes) {
  // The outputs of a rerun cross the network about once.
  const double seconds_per_byte = 1 / job.estimates.link_bytes_per_second;
  double ancestor_seconds = 0;
  TaskIndex previous = kNone;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    const TaskIndex producer = job.graph->get_producer(input);
    if (std::exchange(previous, producer) == producer || job.is_held_for_reruns(input)) continue;
    ancestor_seconds += job.tasks[producer].recompute_seconds;
  }
  const TaskSamples& overall = job.estimates.overall;
  const auto group_size = static_cast<double>(job.plan->get_group_tasks(job.plan->task_groups[task]).size());
  const double job_seconds = overall.run_seconds + overall.output_bytes * seconds_per_byte;
  const double limit_seconds =
      group_size > 1 ? group_size * job_seconds / std::max(overall.task_count, 1U) : job_seconds;
  return static_cast<float>(run_seconds * job.graph->get_settings(task).cpus + output_bytes * seconds_per_byte +
                            std::min(ancestor_seconds, limit_seconds));
}

}  // namespace

void learn_from_commit(Job& job, TaskIndex task, double run_seconds, uint64_t peak_disk_bytes) {
  uint64_t output_bytes = 0;
  bool has_hot_output = false;
  for (const ObjectIndex output : job.get_outputs(task)) {
    output_bytes += job.get_size(output);
    has_hot_output |= job.is_hot(output);
  }
  const auto add_sample = [&](TaskSamples& samples) {
    ++samples.task_count;
    samples.object_count += job.graph->get_output_count(task);
    samples.run_seconds += run_seconds;
    samples.output_bytes += static_cast<double>(output_bytes);
    samples.max_disk_bytes = std::max({samples.max_disk_bytes, output_bytes, peak_disk_bytes});
  };
  add_sample(job.estimates.classes[job.plan->task_classes[task]]);
  if (!has_hot_output) add_sample(job.estimates.overall);
  job.tasks[task].recompute_seconds =
      estimate_recompute_seconds(job, task, run_seconds, static_cast<double>(output_bytes));
}

std::optional<double> estimate_run_seconds(const Job& job, TaskIndex task) {
  const TaskSamples& samples = get_samples(job, task);
  if (samples.task_count == 0) return std::nullopt;
  return samples.run_seconds / samples.task_count;
}

std::optional<uint64_t> estimate_disk_bytes(const Job& job, TaskIndex task) {
  const uint64_t hint_bytes = job.graph->get_settings(task).disk_hint_bytes;
  const TaskSamples& samples = get_samples(job, task);
  if (hint_bytes > 0) return hint_bytes;
  if (samples.task_count == 0) return std::nullopt;
  // The margin shrinks as the largest sample becomes a better bound.
  return samples.max_disk_bytes + samples.max_disk_bytes / std::min(samples.task_count, 8U);
}

double estimate_object_bytes(const Job& job, TaskIndex producer) {
  return get_samples_or_overall(job, get_samples(job, producer)).get_object_bytes();
}

double estimate_output_bytes(const Job& job, std::span<const TaskIndex> tasks) {
  double bytes = 0;
  for (const TaskIndex task : tasks) bytes += estimate_object_bytes(job, task) * job.graph->get_output_count(task);
  return bytes;
}

std::vector<ClassEstimate> get_class_estimates(const Job& job) {
  std::vector<ClassEstimate> estimates(job.estimates.classes.size());
  for (size_t index = 0; index < estimates.size(); ++index) {
    const TaskSamples& samples = get_samples_or_overall(job, job.estimates.classes[index]);
    if (samples.task_count == 0) continue;
    estimates[index] = {.cpu_seconds = std::max(1e-3, samples.run_seconds / samples.task_count),
                        .object_bytes = std::max(1.0, samples.get_object_bytes())};
  }
  return estimates;
}

}  // namespace handoff
