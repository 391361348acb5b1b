#include "protocol/usage.h"

#include <algorithm>

namespace handoff {

void add_task_usage(const pb::TaskUsage& task, pb::ArrayUsage* array) {
  if (array->task_count() == 0) array->set_name(task.array());
  array->set_task_count(array->task_count() + 1);
  pb::ResourceRequest& requested = *array->mutable_requested();
  requested.set_cpus(std::max(requested.cpus(), task.requested().cpus()));
  requested.set_memory_bytes(std::max(requested.memory_bytes(), task.requested().memory_bytes()));
  requested.set_disk_bytes(std::max(requested.disk_bytes(), task.requested().disk_bytes()));
  requested.set_timeout_seconds(std::max(requested.timeout_seconds(), task.requested().timeout_seconds()));
  if (!task.is_measured()) return;
  array->set_measured_task_count(array->measured_task_count() + 1);
  array->set_run_seconds(array->run_seconds() + task.run_seconds());
  array->set_max_run_seconds(std::max(array->max_run_seconds(), task.run_seconds()));
  array->set_cpu_seconds(array->cpu_seconds() + task.cpu_seconds());
  if (array->run_seconds() > 0) array->set_mean_cpus(array->cpu_seconds() / array->run_seconds());
  array->set_peak_memory_bytes(std::max(array->peak_memory_bytes(), task.peak_memory_bytes()));
  array->set_output_bytes(array->output_bytes() + task.output_bytes());
  array->set_max_output_bytes(std::max(array->max_output_bytes(), task.output_bytes()));
}

}  // namespace handoff
